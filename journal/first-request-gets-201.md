# A booking that was sent once got 200

**Symptom.** Found by a model tester. 16 of 2,955 first requests got "a repeat" while a booking node's replies were dropped. Pauses and
leader restarts caused it too.

**Cause.** A retry or hedge within the chain found the booking of its own first attempt. The gateway cannot tell this from a rider's repeat
that it also retried.

**Fix.** A gateway gives each request a random id, which all its attempts carry. The id is part of the log entry and of the saved booking,
as of store format version 3, so it survives restarts and snapshots. A first version kept the latest 65,536 ids in memory, and still gave 200 after either.

**Tests.** `BookingOutcomeTest.requestThatWasRetriedWithinTheChainGetsCreated`, and `BookingCreatorTest` for a new leader, a restart and snapshots.

**Cost.** 8 bytes per booking between nodes, in memory and on disk, so a full shard holds 7% to 14% fewer bookings. Those of earlier releases keep their size.

**Shared replies.** Letting a repeat [share the reply](hedged-bookings.md) of an open booking brought the bug back in one case, which a model tester found by reading. The creator's retry joined a rider's hedge, which
found the booking and so gave both a 200. Only the ledger knows the creator, so such a repeat is now executed after all. `OpenBookingsTest` has the case.

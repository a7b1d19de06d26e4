# A booking that was sent once got 200

**Symptom.** Found by a model tester. 16 of 2,955 first requests got "a repeat" while a booking node's replies were dropped. Pauses and
leader restarts caused it too.

**Cause.** A retry or hedge within the chain found the booking of its own first attempt. The gateway cannot tell this from a rider's repeat
that it also retried.

**Fix.** A gateway gives each request a random id, which all its attempts carry. The id is replicated with the log entry, and every replica
remembers those that created its latest 65,536 bookings. Ids are not on disk. So the 200 remains if the replica that answers the retry has
restarted, or received a snapshot, since the first attempt; `BookingCreatorTest.restartedLeaderKnowsTheCreator` shows it.

**Tests.** `BookingOutcomeTest.requestThatWasRetriedWithinTheChainGetsCreated`, `BookingCreatorTest.nextLeaderKnowsTheCreator`.

**Cost.** 8 bytes per booking between nodes, and up to 2 MiB per replica. No file format changes.

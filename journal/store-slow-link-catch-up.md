# Catching up flooded a slow link

Found by a model tester from the code, and reproduced in simulation. Over 1 Mbit/s, an empty replica did not get 8,000 bookings in 10 s.

**Cause.** Every heartbeat repeated the unacknowledged entries, up to 96 KB each 50 ms, so copies queued faster than the link sent them.

**Fix.** While a request with 64 entries or more, or with bookings of a snapshot, is unanswered, heartbeats repeat no such batch. Responses
arrive in order, so the response to any later request shows that the batch has arrived or is lost. No timer is needed.

**Test.** `StoreSlownessTest.catchesUpOverLinkOfOneMegabit`.

**Cost.** A lost batch is repeated one round trip later. Not measured.

## A distant follower filled the leader's link

Found in simulation, while checking a model tester's lead that the catch-up window could cause elections at 3 Mbit/s with 1 s of delay. It caused none in 30 runs of
2 to 5 Mbit/s, 0.4 or 1 s, and 300 to 1,400 bookings/s. But with one follower 400 ms away, 7,695 of 12,000 bookings timed out, although they need a third of the link.

**Cause.** Heartbeats still repeated smaller amounts, and each repeat made the pipeline send everything after it again. So did each rejection of a request behind a gap.

**Fix.** No entry is repeated while a request with entries is unanswered, and only the first rejection after a gap rewinds the pipeline.
The first version lost 77 bookings in `incidents/store-latency`, where 17 were lost before: a follower ignores entries just after a pre-vote. So a leader without a recent quorum still repeats up to 63.

**Test.** `StoreSlownessTest.distantFollowerDoesNotFillLinkOfLeader`, whose four cases fail without the fix. It was not run on real processes.

**Cost.** A new entry can wait up to 5 ms for the pipeline where a repeat used to carry it. A booking still waited up to 0.55 s behind a batch in those runs.

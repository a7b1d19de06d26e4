# Catching up flooded a slow link

Found by a model tester from the code, and reproduced in simulation. Over 1 Mbit/s, an empty replica did not get 8,000 bookings in 10 s.

**Cause.** Every heartbeat repeated the unacknowledged entries, up to 96 KB each 50 ms, so copies queued faster than the link sent them.

**Fix.** While a request with 64 entries or more, or with bookings of a snapshot, is unanswered, heartbeats repeat no such batch. Responses
arrive in order, so the response to any later request shows that the batch has arrived or is lost. No timer is needed.

**Test.** `StoreSlownessTest.catchesUpOverLinkOfOneMegabit`.

**Cost.** A lost batch is repeated one round trip later. Not measured.

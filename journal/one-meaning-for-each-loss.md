# "Lost bookings" had two meanings

A model tester ran `on-sale`. The ranking said 174 lost bookings, and the run's card 87,438: the first counted people, and the second bots too. People's lost bookings were on no card.
Invalid runs had a rank, and a run that was invalid by its CPU margin showed `shed_latency` as `fail`, although the promises of an invalid run are `unknown`.

**Cause.** Each table chose between two accessors. The margin's check came after the promises had been marked.

**Fix.** A run's requests, lost requests and lost bookings are those of the welcome riders everywhere: the terminal, the report, `result.json`, `search` and `incidents`. `search` had compared all riders' loss with a baseline's live count of welcome riders.
The bots have one row of their own, and the tables by cause and shard say that they include them. The least possible loss is that of all riders less the bots' requests, which is still a lower bound.
An invalid run has no rank and is never "best". The margin is one more reason for `invalid`, and the promises keep their examples.

Adding keys such as `welcome_lost_requests` would have kept `result.json` unchanged, but left the bots in the key that a script reads first, and in conflict with `max_lost_requests`.

**Cost.** `result.json` is at version 3. The earlier totals are under `loss`, and `benchmark --from` converts earlier files. A simulation that is invalid by its margin and refused late exits 3 instead of 1.

**Tests.** `VerdictCommandTest.headlineLossIsThatOfWelcomeRidersAndAnInvalidRunHasNoRank`, `CpuMarginTest`.

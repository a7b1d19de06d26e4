# A wrong prediction of the rate broke the bound on store attempts

The limiter described here was replaced; see [amplification-debt-limit.md](amplification-debt-limit.md).

Found by model testers on real processes.

## How it showed

With only bookings: 1.26 after a 0.8 s pause as a fourfold surge ended, 1.49 when a pause's backlog reached a booking node that had just started, and
1.15 when store errors began as the rate fell.

## Cause

Every rule decided once, when it granted an attempt, from a prediction of the requests to come. Those earn 0.09 each, so a small error was never made up for.

## Fix

A request that is refused earns 1.09. `AttemptLedger` counts requests by their start and attempts by their sending, in windows that begin every 10 ms. If a window
that is over 2 s old owes more than 1.5 times what it can still earn at its own rate, its later requests are refused until it does not. That needs no baseline and no
knowledge of the cause. It fails only if the requests of the last 8 s are fewer than the debt.

A node that knows no rate sheds a backlog that is over 5 s old, since a longer one cannot be repaid. The recent rate no longer takes the last second alone, which a pause cuts short.

| what failed | result | rule |
|---|---|---|
| Retries use only their own accounts | They spent what the refusals repaid: 72% of one second's new bookings were shed | A retry must fit at 1 times the expected credit |
| A loan of eight retries against the credit of refusals | At 7 bookings/s per node, refusals and retries sustained each other for 17 s | The least loan for 10 s after a refusal |
| Any debt is repaid | Three nodes at 7 bookings/s refused late, although together they kept the bound | Under four extra attempts are ignored, and eight if the refusal would be late |
| Only the window's own rate counts | An overloaded gateway shed the reads, and the node then refused about 20 bookings late at a ratio of 0.10 | The hits of the last 10 s are expected to return |

## Cost

Simulated once each.

| incident | ratio before | after | lost before | after |
|---|--:|--:|--:|--:|
| A 0.8 s pause as a fourfold surge ends | 1.276 | 1.081 | 0 | 454 |
| A 5 s pause just after a restart | 1.485 | 1.078 | 357 | 1,493 |
| A 12 s pause just after a restart | 2.171 | 1.079 | 437 | 3,546 |
| Errors as 1,000 bookings/s fall to 5/s | 1.151 | 1.086 | 49 | 50 |
| A 3 s pause after a threefold fall | 1.083 | 1.080 | 91 | 37 |

On real processes the first case went from 1.26 to 1.06.

On 200 random incidents with 50% to 100% bookings that nothing was tuned on, 6 broke the bound before and none after. Lost requests went from 57,911 to 58,827, and late failures
from 1,444 to 1,561. The refusals come 2 to 10 s after their cause, so a `recovery_window` under 10 s can be missed.

## Tests

Three expected failures of `BrokenPromisesTest` now pass, and `pauseOfOverAWindowSoonAfterARestartKeepsTheBoundOnStoreAttempts` is new. `AmplificationLimiterTest` has properties
for the repayment and for a steady load that must lose nothing.

## A regression: an idle chain shed batches

A model tester sent 20 bookings together once a second to an idle chain, and 664 of 2,064 requests were shed. One burst of 100 cost another client 74 of about 130 later bookings.
The few milliseconds of handling a batch put its attempts into a window that lacked its requests, and the refused ones made the next batch larger.

A wait now counts only if it exceeds 0.4 s, or follows such a wait within 0.4 s. The test is `AmplificationLimiterTest.promptBatchesLoseNoFirstAttempt`, which failed before.

## A shorter backlog was then not repaid

A model tester showed 1.12 for a fourfold fall after a pause of 300 ms. The load before a backlog tells it from a batch: a steady load fills most buckets of 100 ms, and a batch few.
So a wait from 0.1 s on counts too, while the attempts of the last 0.4 s are under eight times the median of ten earlier buckets. That debt is at most 8% of a window at that rate,
so it refuses nothing unless the rate falls.

`veryShortPauseAtTheEndOfASurgeKeepsTheBoundOnStoreAttempts` failed before, and the property for the repayment draws an eightfold fall after any pause again. Of 1,500 such draws with
pauses of 0.1 to 0.44 s, 772 broke the bound before and 91 do now. All of those begin in a load's first 0.6 s, which has no median yet
(`refusalsRepayTheBacklogOfAShortPauseAsALoadBegins` is expected to fail).

## A surge's sheds were taken for cache hits

A model tester's sixtyfold surge at a booking tier with a `capacity` and a 1 s timeout gave up to 1.45 on a busy machine. The bookings that the tier shed had no attempt, so the
ledger expected as many cache hits to return, and repaid nothing until they were about 10 s old. It now expects at most as many hits as there were requests that a cache can answer.

| the surge ends in a pause of the gateways; simulated | ratio before | after | lost before | after |
|---|--:|--:|--:|--:|
| 110 ms (`shortPauseAtTheEndOfAShedSurgeKeepsTheBoundOnStoreAttempts`) | 1.450 | 1.005 | 4,656 | 4,864 |
| 200 ms | 1.821 | 1.125 | 4,553 | 4,858 |
| 500 ms | 1.796 | 1.112 | 4,745 | 5,045 |

Four real runs on a busy machine gave 0.85 to 0.98, against 0.98, 1.26, 1.32 and 1.45 without this rule. They shed 203 to 340 later bookings, against 38 to 90.

## Left

No rule keeps the bound if the requests nearly stop: the backlog of a short pause is granted before that can be known, and exceeds all requests of the window
(`shortPauseAsTheLoadNearlyStopsKeepsTheBoundOnStoreAttempts`). Refusing every such backlog shed half of a healthy load behind a slow link. The last two rows above are near that case.

Of 416 simulated incidents with mostly bookings, two broke the bound before the last two fixes, and one does now, with 1.13 instead of 1.14. Its rate falls eightfold 3.4 s after a slow link has recovered,
probably too late for the refusals (`slowLinkSecondsBeforeASurgeEndsKeepsTheBoundOnStoreAttempts` is expected to fail).

Under about 30 requests per node and window, three extra attempts can break the bound (`retriesAtTwoBookingsPerSecondKeepTheBoundOnStoreAttempts` is expected to fail).
No rule that grants a retry can exclude it: the window that begins just before the retry needs ten requests, or a later one to refuse, and neither may come.
Two attempts, on 30 simulations of one to four nodes at 2 bookings/s each while half of the queries fail:

| variant | broke the bound | worst ratio | bookings lost |
|---|--:|--:|--:|
| As shipped | 8 | 1.139 | 952 |
| Lend one retry instead of two | 2 | 1.117 | 1,010 |
| Repay every extra attempt, at any number of requests | 3 | 1.128 | 987 |

Neither keeps the bound, so neither was kept. The second would also refuse a single user's next booking after each election.

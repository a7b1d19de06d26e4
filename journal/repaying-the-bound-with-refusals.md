# A wrong prediction of the rate broke the bound on store attempts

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
The cost is that a shorter backlog is not repaid. The property for the repayment now draws at most a twofold fall after a shorter pause, instead of an eightfold one, and
`veryShortPauseAtTheEndOfASurgeKeepsTheBoundOnStoreAttempts` is expected to fail. A node cannot tell such a backlog from a batch.

## Left

A sixtyfold surge at a booking tier with a `capacity` and a 1 s timeout gave 1.08, 1.15 and 1.37 on a busy machine, and 1.09, 1.28 and 1.44 without the ledger.

A model tester found that a client which sends only batches earns no retry, as in 0.3.0. The limiter takes a request's whole time until its reply for a delay of its attempt, and one
batch across the start of a window then exceeds that window's credit. No fix was tried; `AmplificationLimiterTest.batchesEarnRetries` is expected to fail.

No rule keeps the bound if the requests nearly stop: the backlog of a short pause is granted before that can be known, and exceeds all requests of the window
(`shortPauseAsTheLoadNearlyStopsKeepsTheBoundOnStoreAttempts`). Refusing every such backlog shed half of a healthy load behind a slow link.
Under about 30 requests per node and window, three extra attempts can break the bound. Repaying them would refuse a single user's next booking after each election.

# One debt limit for the bound on store attempts

## Problem

The limiter had grown by one rule per counterexample: two ledgers, and three exemptions for a client's batches. It still let a sixtyfold surge of bookings into a booking tier with a
`capacity` reach 1.22 in one of two real runs. Its scan of 2,000 buckets for every attempt was 5 to 8% of a booking node's CPU.

## What can be guaranteed

A window may begin between a request and its attempt, and the requests may then stop. So no limiter keeps the bound for every future, and the question is which assumption to state.
This one counts each request when it began, and each attempt when it is sent. It refuses any attempt that would put a window's debt above a limit, and every limit is zero
when its window ends. Retries and first attempts differ only in their limit. The assumption is that enough requests follow to repay a debt.

The windows are scanned once per bucket of 20 ms, which gives a headroom. Each attempt then costs one subtraction. Only a node that is refusing scans for each attempt.

## What was tried

All requests are bookings unless stated. The real runs of the sixtyfold surge had two busy cores, on which cold JVMs queued for seconds.

| variant | result | rule that followed |
|---|---|---|
| Only the limit from the recent rate | Real surge: 2.28 and 1.98. The backlog exceeded all requests of the next 10 s | A limit from the baseline rate |
| That limit is what refusals can repay, 65% of the baseline's requests | Real surge: 0.95 to 1.34, and over 1.1 in about half of the runs | See below |
| A refusal counts as only 0.65 of a repayment, against underestimated waits | 1.05 to 1.51, and a quarter more loss in simulated pauses | Undone |
| Buckets of 100 ms | The worst window of a bucket has 100 ms of extra attempts. Repaying those failed `recovery` after a surge that needed no refusal | 20 ms |
| Waits of up to 50 ms never count | The end of a backlog was missed: 1.118 at a ratio of 0.08 | They count for 50 ms after a longer one |
| Retries may borrow 60% of the window's expected credit | 522 retries after a surge, and 1.30 | They borrow 0.3 s of credit |
| A retry must fit the worst case from the window's start | No retry at all once replies take 150 ms | That debt is spread over the window |
| The rate counts no cache hits | With mostly reads, a burst of 19 retries was denied, the gateway then shed every read, and 24 refusals were late | The hits of the last window count |

### The wrong guess

For the second row I suspected that overloaded nodes underestimate a request's age, and added the margin of the third row. A log of every event showed that the limiters' count of requests was within 6% of the
client's. The cause was routing. After the surge, the gateways sent everything to one of three booking nodes for 5 to 10 s. The other two had debts of about 100 each, and no request to refuse.

So refusals cannot be relied on behind a load balancer, but credit can: it is earned wherever the requests go. A delayed attempt must now fit what a window earns *without* refusals, at the lower quartile of
the last 12 busy seconds. With the 120 s of the baseline, a lasting rise behind a slow link would be shed for 90 s, which an earlier release had done. With 12 s it is 9 s. Refusals remain as the reserve for the end of a longer surge.

At first that applied to every wait of over 50 ms. A thirtyfold rise behind a link of 120 ms then lost 1,829 bookings (`slowLinkAfterARiseInTheRateLosesNoBooking`). Gateways avoid a node only for long waits,
so it now applies from 0.2 s on.

## Results

The real surge gave 0.96, 0.99, 1.01, 1.04, 1.04 and 1.06 in six consecutive runs.

Simulated once each. The first figure is of 0.4.0, which charged no CPU.

| incident | ratio | bookings lost |
|---|--:|--:|
| One of two gateways pauses for 3 s | 1.048, 1.083 | 280, 171 |
| The only gateway pauses for 12 s | 1.032, 1.083 | 3,361, 3,260 |
| A fourfold surge ends in a pause of 2.1 s | 1.081, 1.077 | 2,050, 1,909 |
| A pause of 5 s just after a restart | 1.078, 1.087 | 1,546, 1,264 |
| Store errors at 2 bookings/s, seed 1 | 1.104, 1.083 | 17, 17 |

Two expected failures of `BrokenPromisesTest` now pass: retries at 2 bookings/s, and a slow link seconds before a surge ends. So do two of `AmplificationLimiterTest`.

## Cost

- A batch that waits over 50 ms now causes debt, where 0.4 s was exempt. That exemption was the 1.22. A client that sends 20 bookings a second, each batch 200 ms late, has about 6% shed.
- A client that sends only large batches earns few retries or none, since the literal bound has no room for them. So that it still learns an outcome, `RepeatClassifier` no longer asks whether the
  booking node is quiet. A repeat after the rider's timeout is a new request.
- A node that knows no rate, or has been silent for 10 s, repays a backlog from 2 s after it. That missed a `recovery_window` of 3 s in three of the simulated pauses.
- Behind 707 ms on the store's links, more retries are granted, and about 240 of them are refused late as stale. `readsThatASlowStoreLinkMakesStaleAreRefusedInTime`, which had passed since
  simulations charge CPU, is an expected failure again, as in 0.4.0.
- A steady 100 bookings/s behind a link of over 400 ms can have a few shed, when chance puts more in transit than a window earns.

## A refusal at 50.2 ms

One more granted retry exposed an older delay, in `nodeThatReturnsDuringPartitionRefusesPromptly`. After a long pause, `FailureDetector` took the replies from before it as a sign of health for one more check.
It now begins the silence at once if they may be older than the hold time. The slowest refusal fell from 50.2 to 40.2 ms.

## Retries at a few requests a second

The seed of the table above had been lucky. With half of the store's queries failing for 15 s, 22 of 100 seeds broke the bound at 2 bookings/s. A window earned the credit of at least 50 requests, which was meant for
one slow first attempt, but also paid for retries. And a debt was due only at the window's last request, which at this rate often does not come.

Failing seeds of 100, and lost requests over all of them:

| variant | 1/s | 2/s | 3/s | 5/s | 2/s, 30% bookings | lost at 2/s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 24 | 22 | 8 | 0 | 14 | 1,395 |
| That credit pays for no retry | 17 | 13 | 5 | 0 | 1 | 1,436 |
| And retries may borrow only what the expected requests, less one standard deviation, earn | 17 | 13 | 5 | 0 | 1 | 1,437 |
| Only windows with several retries repay early | 24 | 22 | 4 | 0 | 2 | 1,396 |
| Every debt is due 8 requests before the end, with one attempt in transit counted | 15 | 0 | 1 | 0 | 0 | 1,567 |
| **The debt of retries is due 8 requests before the end** | 16 | 3 | 2 | 0 | 5 | 1,467 |

The variant with no failure at 2/s refused a single user's next booking after one retry, and more of a client's delayed batches, so four unit tests failed. I first suspected the repeats that `RepeatClassifier` forwards as originals;
without them the same 22 seeds failed. The usual failure is one retry, and one attempt that is in transit as the window begins. At 1/s one such attempt breaks the bound with no retry at all.

## Left

`shortPauseAsTheLoadNearlyStopsKeepsTheBoundOnStoreAttempts` still fails: its backlog exceeds all requests of the next 10 s. First attempts that a slow link to the store holds count when they are sent.

# Delayed first attempts broke the bound on store attempts

The limiter described here was replaced; see [amplification-debt-limit.md](amplification-debt-limit.md).

Found by a model tester on real processes, and stated as a limit in [amplification-bound.md](amplification-bound.md).

## How it showed

With only bookings, a 3 s pause of one gateway gave 1.15 store attempts per request. A sixtyfold surge into a booking tier with a
`capacity` and a 10 s timeout gave 9.8, and 11.3 simulated.

## Cause

Only retries were limited. A first attempt that waits ahead of the store lies in windows that lack its request.

## Fix

- `AmplificationLimiter.tryAcquireFirstAttempt` charges an attempt that is over 100 ms old to every window that began during its wait, and retries must then fit those windows.
  Once a window has a delay of over 0.9 s, the least that can break the bound at a constant rate, such an attempt is shed if it does not fit.
- That refusal would be late behind a queue. So `QueuedBookingLimit` sheds on arrival at a gateway's or booking node's stage, once the waiting bookings
  reach 45% of a window's credit and the wait exceeds 20 ms. Retries are shed first.
- Both take the rest of a window to have the `BaselineRate`, the lower quartile of the last 120 busy seconds. The first takes the recent rate if that is lower.

These rules predict the rate. [repaying-the-bound-with-refusals.md](repaying-the-bound-with-refusals.md) covers a wrong prediction.

## What failed

| variant | result |
|---|---|
| Queued retries are not limited | They filled the queue and were refused behind it: 5,431 late failures, and the surge did not recover |
| The baseline includes every busy second | The few requests of a start-up set it, and a slow link then cost a healthy chain 29 bookings. Seconds with under a hundredth of the recent rate no longer count |
| Its own sheds count as credit to come | 1.13 to 1.15 behind a slow link |
| Every attempt over 100 ms old must fit at the baseline rate | A second model tester: after a rise from 20 to 600 bookings/s, a link of 120 ms shed half of them for a minute. A pause after a threefold fall gave 1.16 |
| A long delay must fit at the recent rate | A third model tester: 1.24 when a fourfold surge ends in a pause of 2.1 s |
| The rate is forgotten after 10 s of silence | The same tester: a 12 s pause gave 2.2 |
| A window's debt is the greater of its finished and its sent delayed requests | Sheds hid the attempts that were still open: up to 1.18 |

## Cost

Simulated, one run each. All requests are bookings, at 300/s with a timeout of 8 s unless the test states another.

| incident | ratio before | after | bookings lost before | after |
|---|--:|--:|--:|--:|
| One of two gateways pauses for 3 s (the test) | 1.147 | 1.061 | 0 | 243 |
| Both pause for 3 s | 1.302 | 1.094 | 0 | 616 |
| The sixtyfold surge (the test) | 11.256 | 1.031 | 0 | 4,805 |
| A tenfold surge into two tiers with a `capacity` | 1.964 | 1.082 | 2,525 | 6,851 |
| The booking tier is four times slower for 6 s | 1.293 | 1.070 | 20 | 681 |
| 1.5 s of latency at the gateways for 12 s | 1.167 | 1.094 | 437 | 1,911 |
| The only gateway pauses for 12 s, of a 20 s timeout | 2.2 | 1.091 | 0 | 3,190 |

A cache hit earns twelve times the credit of a booking, so chains with mostly reads do not reach these limits.

## Tests

`BrokenPromisesTest.bookingsThatWaitedInAPausedGatewayKeepTheBoundOnStoreAttempts` and `bookingsThatStayQueuedAfterASurgeKeepEveryOverloadPromise`
failed before. `AmplificationLimiterTest` has a property over random pauses. On real processes the tester's two cases now give 1.064 and 1.076.

## What prediction could not fix: a short pause at the end of a surge

A pause of 0.8 s as a fourfold surge ends gave 1.30 (`shortPauseAtTheEndOfASurgeKeepsTheBoundOnStoreAttempts`). Checking such short delays against the baseline is the variant above
that shed half of a healthy load. When the backlog arrives, a surge that has just ended looks like one that goes on.

## What prediction could not fix: retries at about 50 requests in a window

A retry is granted before the requests that pay for it arrive, so no rule that grants one holds for every future. A rule that grants none would keep a rider from
learning the outcome of a 504. Two attempts to narrow the gap:

| attempt | result |
|---|---|
| Lend no more than the last four requests' rate would repay | No gain: 1.15 before and after when 1,000 bookings/s fall to 5/s as store errors begin |
| Lend at least 1.3 retries instead of 2 | Two nodes at 1.5 bookings/s broke the bound with one of four seeds instead of all four. The fall stayed at 1.15 |

Four nodes at 2 bookings/s each, and eight at 5/s, kept it with four seeds each.

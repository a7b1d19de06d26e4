# A client that sent only batches earned no retry

The limiter described here was replaced; see [amplification-debt-limit.md](amplification-debt-limit.md).

Found by a model tester on real processes. 0.3.0 had it too.

## How it showed

A client sent 20 bookings together once a second, and repeated the refused ones with `Retry-Attempt`. After one pause of 0.6 s, 19 bookings got 503 on each of 72 repeats, from an idle chain.

## Cause

`AmplificationLimiter` charged a request's attempt to every window that began before its reply, since the attempt may have been in transit until then. A batch across the start of
one 100 ms bucket then cost a window's whole credit, and denied every retry for 10 s.

## Fix

For requests that finish within 0.4 s, a bucket is charged for as many attempts as a steady load would have open: eight times the median of the ten buckets before it, and at least two.
A batch leaves that median alone, and a steady load is charged as before. Beyond that number, only the wait before the attempt counts. A wait of under 100 ms counts as its share of a bucket.

| what failed | result |
|---|---|
| Every wait across the start of a bucket counts in full | A whole batch waits about 10 ms for its attempts, so the repeats still stalled for 10 s and more at a time |
| No minimum of two | At 2 bookings/s per node, 11 of 30 simulations broke the bound instead of 8 |

The tester's script now saves about one repeat a second, and all 20 within 23 s. On a busy host, where batches took about 100 ms, that began 18 s later.

## Tests

`AmplificationLimiterTest.batchesEarnRetries` failed before. `batchesThatWaitBrieflyEarnRetries` covers the wait, and `attemptsOfASteadyLoadWithLateRepliesReplaceRetries` the bound.

## Cost and what is left

A window that begins while a batch is in transit holds one batch more attempts than requests. With ten batches or fewer in a window, that reaches the bound without any retry, and only
refusing part of each batch could prevent it. If the transit takes under 100 ms, such a window can now hold retries too.
With a batch of 20 every 700 ms and every granted retry used, the limiter alone reaches 1.125, where the former rule kept the bound. `retriesBetweenInfrequentBatchesKeepTheBound` is expected to fail.
The fix was kept: that excess is a few queries on an idle store, while the former rule never let such a client learn the outcome of a booking.

A batch that waits 100 ms or more ahead of the store is charged in full, so such a client still earns no retry. `batchesThatWaitLongEarnRetries` is expected to fail.

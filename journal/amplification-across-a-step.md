# `amplification` failed a chain that sent one query per request

Found by a model while it traced the failure of retries at a falling rate.

## How it showed

1,000 bookings/s fall to 5/s, with no fault and no retry. The checker reported 72 queries for 50 requests, and failed the promise.

## Cause

Replicas report their count every 100 ms, at any phase. The checker divided the queries between two samples by time, which moved up to a quarter
of the busy side's 100 ms into the quiet side's window.

## Fix

It divides them as the riders' attempts are divided. At a steady rate that is the same. The run now measures 1.02.

A replica that was out of CPU for 2 s also made the promise `unknown`, although its next sample has the count. Those queries are now added to every window, and
the promise passes only if all windows still fit. Without a later sample of the same process it stays `unknown`.

## Tests and cost

`BrokenPromisesTest.stepInTheRateWithoutRetriesKeepsTheBoundOnStoreAttempts` has the run, which gave 1.45 before. `AmplificationTest` covers the silence.
No cost was measured.

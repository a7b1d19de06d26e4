# A cost estimate that shed every booking

Found by a model tester. After one slowdown of 300 ms, a shard with 100 workers and bookings of 100 ms shed every booking indefinitely, while 12% busy.

`CostRatioEstimator` paired consecutive *completions* of the two kinds. After a slowdown, slow bookings complete among fast reads, so the ratio
rose until no booking fitted its deadline. Only a completed booking could correct it, and a probe needed an idle shard.

- Pairs are now requests that *started* one after the other, which a slowdown affects alike.
- The ratio is one of means. The geometric one was multiplied with an arithmetic mean, which is wrong for a mix of hits and misses.
- `CostProbe` measures a kind again once all of it has been shed for 1 s, whatever the other kind does.

Simulated, the tester's scenario loses 1,785 bookings, against 35,851 without recovery. The tests are
`ControlFeedbackTest.costlyBookingsAreAdmittedAgainAfterASlowdown` and
`AdmissionControllerTest.criticalWorkThatWasSlowIsMeasuredAgainWhileOtherWorkRuns`.

## Cost

Two small objects for each request that takes a worker; CPU was not measured. This fix was measured together with those in
[hedged-bookings](hedged-bookings.md), [short-deadlines](short-deadlines.md), [reads-displace-bookings](reads-displace-bookings.md),
[feed-poll-budget](feed-poll-budget.md), [cpu-queue-staleness](cpu-queue-staleness.md) and [near-cache-without-misses](near-cache-without-misses.md), by
`marisol search --vary all --scale 0.1 --seed 9100000 --incidents 300 --controls on`:

| | lost requests | lost bookings | late failures | break a promise |
|---|--:|--:|--:|--:|
| Before | 144,653 | 2,398 | 253,363 | 39 |
| After, with bookings still waiting for half of their slack | 143,917 | 2,391 | 250,622 | 39 |

Two incidents newly break `shed_latency`, with 2 and 55 late failures, and two no longer do. The larger breaks it with three other seeds both before and after.

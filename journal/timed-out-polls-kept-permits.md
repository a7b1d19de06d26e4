# Long polls that timed out kept their permits

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. With 2,000 clients on a `DeferredResult` of 10 s, an idle server reached the maximum of 10,000 in 60 s, and shed 47,546 polls.

**Cause.** A container timeout counts as abandoned work. That kept its permit for ten times the longest service time of any route, which was the polls' own wait.

**Fix.** The ten service times are the route's own, and do not apply to a request that may be a long poll. An adaptive gate in which half of the maximum runs keeps no abandoned permit.
The same server now has 2,766 running, and sheds nothing.

**Test.** `WorkerGateTest.longPollsThatTimeOutDoNotExhaustTheMaximum`.

**Cost.** Abandoned asynchronous servlet work that lasts over 5 s needs a longer `abandonedWorkTimeout`.

**A regression.** A model tester ran 72 abandoned jobs at once under `limit.max=20`, since every overload reaches half of a lowered maximum. The discard now applies only if the maximum is not lowered, and 20 run
(`abandonedWorkStaysWithinALoweredMaximum`). So a lowered maximum needs room for the polls that timed out within `abandonedWorkTimeout`.

**That stays open.** 30 polls that time out after 1 s exhaust a maximum of 100 (`shortPollsThatTimeOutDoNotExhaustALoweredMaximum`, expected to fail). Spring drops a late result without a call to the container,
so the filter sees the same events for a poll and for the jobs above. It must count both or neither, and the regression was the attempt to count neither.

## A `Callable` kept its permit after its end

A model tester aborted two 6 s downloads a second under `limit.max=20`. With no work left, an unrelated route got 429 for 31 of 40 s.

**Cause.** Only a use of the `AsyncContext` ended abandoned work, and Spring makes none after an error or a timeout.

**Fix.** The starter gives the filter a future of the `Callable`'s end (`StarterTest.callableThatTimedOutHoldsItsPermitUntilItEnds`). No cost is known.

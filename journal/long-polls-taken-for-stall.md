# Long polls and streams were taken for a stall

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. After some prompt replies, 30 subscribers waited for 32 s on an idle server, and 45 of 50 new ones got 429.

**Cause.** `SlowdownDetector` cannot tell a poll from a stalled request by its age. The starter recognized only `SseEmitter` as a stream.

**Fix.** `AdmissionFilter` marks asynchronous requests, which are then no evidence of a stall. A `Callable` holds a thread, and still is.
The starter also recognizes `Flux` and emitter streams by their element or media type.

**Test.** `StarterTest.longPollsAreNotAStall` and `idleEventStreamHoldsNoWorker`.

**Cost.** A stalled route that returns futures is refused only once contention has set a limit. Not measured.

**gRPC.** A model tester noticed that unary calls were never marked. A call that is still open when its handler returns now is, unless its caller's deadline is under 9 s.
`InterceptorsTest.openCallsAreAStallOnlyIfTheirDeadlineIsTooShortForALongPoll` got `RESOURCE_EXHAUSTED` before. Such calls have the same cost, and once cancelled keep their permit only for `abandonedWorkTimeout`.

**That cost was a collapse.** A model tester paused the database of a route that returns futures for 3 s, under 120 requests/s for a capacity of 100. It answered nothing for the remaining 60 s, and its first limit came from the backlog.
An attempt did not mark a servlet request whose `Request-Timeout-Ms` was under 9 s. The route then answered 84 to 98 requests/s from 5 s on.
But another model tester found that healthy 5 s polls with a stated timeout of 8 s were shed without end, since their abandoned permits looked like a stall. It was undone (`AdmissionFilterTest.openPollsAreNoStallWhateverTheirTimeout`).

**Fix.** During the pause, that route looks like polls for which no event comes. Afterwards it does not: its requests end late, in their start order and without a gap, and the shortest latency drifts.
After three steps of 3% in one direction, `LateQueueDetector` proposes the concurrency from before the pause as a limit, which is verified like any other. Until then the backlog cannot become a baseline of polls.

| pause, and requests/s for a capacity of 100 | goodput before | now | a blocking route |
|---|--:|--:|--:|
| 3 s, 120 | 28 | 94 | 94 |
| 6 s, 90 | 14 | 86 | 89 |
| 6 s, 150 | 26 | 90 | 95 |

Those are means of ten seeds, from 14 to 44 s after the pause. In 672 runs of healthy polls that outlast their timeout, with seven distributions of the wait, the number of sheds did not change.
The tester's route recovers 14 s after a pause of 6 s, and the polls with a stated timeout of 8 s are not shed.

**Tests.** `LongWaitRoutesTest.routeThatMayBeALongPollRecoversFromAPauseInAnOverload`, `backlogOfAPauseDrainsBelowTheCapacity` and `pollsThatOutlastTheirTimeoutAreNoBacklog`.

**Cost.** The backlog must drain first: after a pause of 20 s that takes about 50 s. It needs deadlines. Polls of a fixed duration that begin to outlast their timeout keep all baselines from changing for 60 s.

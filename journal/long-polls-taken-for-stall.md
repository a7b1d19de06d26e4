# Long polls and streams were taken for a stall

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

So the collapse stays open, at 0 against 96 requests/s in simulation (`LongWaitRoutesTest.routeThatMayBeALongPollRecoversFromAPauseInAnOverload`). During the pause, that route looks like polls for which no event comes.

# Long polls and streams were taken for a stall

Found by a model tester. After some prompt replies, 30 subscribers waited for 32 s on an idle server, and 45 of 50 new ones got 429.

**Cause.** `SlowdownDetector` cannot tell a poll from a stalled request by its age. The starter recognized only `SseEmitter` as a stream.

**Fix.** `AdmissionFilter` marks asynchronous requests, which are then no evidence of a stall. A `Callable` holds a thread, and still is.
The starter also recognizes `Flux` and emitter streams by their element or media type.

**Test.** `StarterTest.longPollsAreNotAStall` and `idleEventStreamHoldsNoWorker`.

**Cost.** A stalled route that returns futures is refused only once contention has set a limit. Not measured.

**gRPC.** A model tester noticed that unary calls were never marked. A call that is still open when its handler returns now is, unless its caller's deadline is under 10 s.
`InterceptorsTest.openCallsAreAStallOnlyIfTheirDeadlineIsTooShortForALongPoll` got `RESOURCE_EXHAUSTED` before. Such calls have the same cost, and once cancelled keep their permit only for `abandonedWorkTimeout`.

# A rejected gRPC call leaked a permit

Found by a model tester. An interceptor closed invalid calls in `onMessage`. Ten such calls stopped a `WorkerGate(10)`.

**Cause.** The permit is taken in `onHalfClose`, and was released only by a later `close`. Reading the adapter showed two more faults: a close by an outer
interceptor was never seen, and a `ShedException` in a stream or in `onError` became `UNKNOWN`.

**Fix.** A call that is already closed releases its permit when `onHalfClose` returns. A permit that is still held at `onComplete` counts as abandoned work.
`ReleasingCall` maps every `ShedException`.

**Tests.** `InterceptorsTest.callThatAnInterceptorRejectsHoldsNoWorker`, `shedInsideAStreamGetsTheShedStatus` and `releasesTheWorkerOnEveryOutcome`.

**Cost.** None known; not measured.

**Second test round.** A model tester showed `UNKNOWN` for a shed in the body of a client-streaming method, which runs in `startCall` (`shedAtTheStartOfAClientStreamGetsTheShedStatus`).

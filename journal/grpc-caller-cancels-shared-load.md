# One gRPC caller cancelled the cache's shared load

Found by a model tester. A reply from an expired entry cancelled its refresh, which removed the entry: 20 of 20 next reads failed. A caller with a short deadline also failed those that had joined it.

**Cause.** The loader ran in the first caller's `io.grpc.Context`, and `CANCELLED` counted as a possible absence.

**Fix.** The gRPC module provides a `CancellationIsolator`, so lookups and loads start in a fork of that context. A cancellation is transient.

**Test.** `InterceptorsTest.endOfOneCallerDoesNotCancelASharedLoad`.

**The fork had no deadline.** A model tester noticed in the code that a loader's call without `PropagationInterceptor` could hang forever. The fork of a load is now cancelled after a timeout (see below), and the callers'
continuations leave it again. `expiredEntryOutlastsOnlyATransientStatus` covers `CANCELLED`.

**Cost.** With the gRPC module, each load holds a timer until it ends. A store's lookup has no such timeout.

## The load's own deadline

A model tester found two effects of making `loadTimeout` the fork's gRPC deadline. gRPC's timer raced the cache's, so 58 to 154 callers per run got its exception in place of a `ShedException`. A transient failure past the deadline is now a shed.
The test is `ClockSkewTest.loaderThatTimesOutAtItsDeadlineGivesAShed`, which failed before.

The call was also cancelled at `loadTimeout`, so a key that always took longer was never stored: 0 of 242 reads were answered. In 0.3.0 its late value was stored, unless the channel had a `PropagationInterceptor`.

**Fix.** The fork has no gRPC deadline. The cache cancels it if the load is incomplete after both its deadline and `maxStaleness`, when its value could serve no read. A finished load's fork is never cancelled,
so a stream that its loader opened stays open. The tester's script now answers every read after the first load.

**Tests.** `InterceptorsTest.loadThatIsSlowerThanLoadTimeoutIsStored`, a test of the late cancellation and `contextOfAFinishedLoadIsNotCancelledOrPassedToItsCallers` failed before.
The last two replace `sharedLoadHasItsOwnDeadline`, which demanded the cause of this bug.

**Cost.** A hung call stays open for `maxStaleness`, and its server gets no deadline without a `PropagationInterceptor`.

**Without coalescing** the timers still raced, and a model tester got 500 for 67 of 450 reads of a paused source. `get` now throws `ShedException` for a transient failure past its deadline, and all 450 get 429.
`ClockSkewTest.loaderThatTimesOutAtItsCallersDeadlineGivesAShedWithoutCoalescing` failed before. No cost is known.

## The late cancellation was undone

A model tester found that it was worse than the bug. At `loadTimeout` the coalescer and the backlog forget a call, so a hung key started another every 2 s. One such key took all 10 workers of its source, and 857 of 2,257 reads of
other keys failed, against none before. A fault of 15 s lasted for another 285 s.

**Fix.** The fork is cancelled at the load's deadline. None of those 2,257 reads fails now. `InterceptorsTest.hungLoadIsCancelledAtLoadTimeout` failed before.

**Still open.** A key that always takes longer is never stored (`loadThatIsSlowerThanLoadTimeoutIsStored`, expected to fail). A bound on the late calls of each key was not tried.

**Blocking loaders.** `CacheLoader.blocking` ran its loader outside that fork, so one hung key could take every thread of its executor. It now attaches the fork on the executor's thread.
`hungBlockingLoadIsCancelledAtLoadTimeout` failed before. The cost is that the open issue above now applies to these loaders too.

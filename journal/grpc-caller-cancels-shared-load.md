# One gRPC caller cancelled the cache's shared load

Found by a model tester. A reply from an expired entry cancelled its refresh, which removed the entry: 20 of 20 next reads failed. A caller with a short deadline also failed those that had joined it.

**Cause.** The loader ran in the first caller's `io.grpc.Context`, and `CANCELLED` counted as a possible absence.

**Fix.** The gRPC module provides a `CancellationIsolator`, so lookups and loads start in a fork of that context. A cancellation is transient.

**Test.** `InterceptorsTest.endOfOneCallerDoesNotCancelASharedLoad`.

**The fork had no deadline.** A model tester noticed in the code that a loader's call without `PropagationInterceptor` could hang forever. The fork of a load now has the load's deadline, and the callers'
continuations leave it again (`sharedLoadHasItsOwnDeadline`). `expiredEntryOutlastsOnlyATransientStatus` covers `CANCELLED`.

**Cost.** With the gRPC module, each load holds a timer until its deadline. A store's lookup has no gRPC deadline, since each hit would hold one too.

## The load's own deadline

A model tester found two effects of that deadline. gRPC's timer raced the cache's, so 58 to 154 callers per run got its exception in place of a `ShedException`. A transient failure past the deadline is now a shed.
The test is `ClockSkewTest.loaderThatTimesOutAtItsDeadlineGivesAShed`, which failed before.

The call is also cancelled at `loadTimeout`, so a key that always takes longer is never stored. In 0.3.0 its late value was, unless the channel had a `PropagationInterceptor`. That is open, and has no test.

# Continuations ran in another request's context

Found by a model tester. With `acquireAsync(context).thenApplyAsync(work, wrapExecutor(pool))`, 42% of 500 requests saw another request's deadline.

**Cause.** The thread that frees a worker completes the next waiter's future, with its own context and permits attached. The futures of
`LookAsideCache.getAsync` and `RetryExecutor.execute` had the same fault. An `ASYNC` servlet dispatch had the context but not the permit,
so it could wait for its own worker.

**Fix.** All three return a `RequestFuture`, which completes in its creator's context. `AdmissionFilter` attaches the permit to every dispatch.

**Tests.** `WorkerGateTest.continuationOfAWaiterRunsInItsOwnContext`, `LookAsideCacheTest.continuationOfAJoinedReadRunsInItsOwnContext`,
`RetryExecutorTest.continuationRunsInTheContextOfItsCaller` and `TomcatTest.asynchronousDispatchDoesNotWaitForItsOwnWorker`.

**Cost.** A few allocations for each future; not measured.

## gRPC's context

A model tester called a stub in a callback of `acquireAsync`. At half of the capacity, 202 of 1,502 calls were cancelled.

**Cause.** The callback ran in the `io.grpc.Context` of the call that freed the permit, with its cancellation and values.

**Fix.** `RequestFuture` also restores the context of each `CancellationIsolator`. The tester's script now has no failure.

**Test.** `InterceptorsTest.callbacksHaveTheGrpcContextOfTheirOwnCall` failed before.

**Cost.** A call that a callback starts ends with its own server call, as it does if the future was already complete.

# A fan-out bypassed a fixed limit

Found by a model tester. One request ran 40 `runCall` tasks at once through `WorkerGate(4)`.

**Cause.** All tasks of a request shared one list of permits, and any permit in it exempted all of them. The exemption keeps a transaction that waits for
a task from deadlocking a full gate.

**Fix.** A task inherits only its ancestors' permits. A `SharedPermit` serves one task at a time, and keeps its worker until that task ends. Other tasks wait
for it or for a free worker, whichever comes first. The gate cannot see whether the holder waits, so a holder that works beside its task is counted once.

**Tests.** `WorkerGateTest.parallelTasksOfOneRequestEachNeedAPermit` and `holderSharesItsWorkerWithOneTaskAtATime`.

**Cost.** The tasks of a fan-out now queue, and can be shed. Not measured.

**Second test round.** A model tester chained 25,000 tasks, each submitted from inside the previous one. They shared one worker, and its release overflowed the stack.
Sharing now ends two levels down (`chainOfTasksSharesAWorkerToABoundedDepth`). Such a chain can still run three times the limit;
`holderThatDoesNotWaitForItsTaskStaysWithinAFixedLimit` is expected to fail. A fixed gate also deadlocked if the task was submitted before its submitter entered
(`taskUsesThePermitThatItsSubmitterAcquiredLater`).

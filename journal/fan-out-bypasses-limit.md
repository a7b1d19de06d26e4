# A fan-out bypassed a fixed limit

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. One request ran 40 `runCall` tasks at once through `WorkerGate(4)`.

**Cause.** All tasks of a request shared one list of permits, and any permit in it exempted all of them. The exemption keeps a transaction that waits for
a task from deadlocking a full gate.

**Fix.** A task inherits only its ancestors' permits. A `SharedPermit` serves one task at a time, and keeps its worker until that task ends. Other tasks wait
for it or for a free worker, whichever comes first. The gate cannot see whether the holder waits, so a holder that works beside its task is counted once.

**Tests.** `WorkerGateTest.parallelTasksOfOneRequestEachNeedAPermit` and `holderSharesItsWorkerWithOneTaskAtATime`.

**Cost.** The tasks of a fan-out now queue, and can be shed. Not measured.

**Second test round.** A model tester chained 25,000 tasks, each submitted from inside the previous one. They shared one worker, and its release overflowed the stack.
Sharing now ends two levels down (`chainOfTasksSharesAWorkerToABoundedDepth`). Such a chain could still run three times the limit.
A fixed gate also deadlocked if the task was submitted before its submitter entered
(`taskUsesThePermitThatItsSubmitterAcquiredLater`).

## Lend only while the holder waits

The depth bound made tasks that wait for each other three levels deep deadlock. So did an ancestor that got its permit after its task had begun to wait.

**Fix.** Under a fixed limit, a permit lends its worker only while its holder has no thread, or that thread is parked on something other than a lock (`PermitHolder`).
A waiting task polls all its ancestors, at most 8 ms apart. The task that would borrow next also joins the queue, and is not shed on arrival. A delay replaces the depth bound:
100 ms for the third level, and 100 ms more for each further one. An adaptive limit is soft, so it lends without looking at the thread.

**Tests.** `TaskTreeTest` runs seeded random trees on real threads. Before, 11 of its 12 seeds deadlocked and the other exceeded the limit.
Three tests of `WorkerGateTest` modelled a waiting holder by a running thread; their holders now have no thread.

**Cost.** A holder that polls for its task with `sleep`, or waits for it on a lock, a monitor or with a timed `Thread.join`, no longer lent, and deadlocked a full fixed gate (see below).
On a full gate, a tree that is four levels deep takes 300 ms longer.

**Still open.** A holder that parks for another reason, as on a remote call's future or a virtual thread's socket, is counted once with its task
(`holderThatWaitsForAnotherFutureStaysWithinAFixedLimit`). So is one that wakes while a task that it did not await still runs. The gate sees the same parked thread
in both cases, and a future does not tell which task completes it. So it must either lend in both or deadlock in one. The delay bounds such a chain: three tasks for calls of up to 100 ms, and about six for 1 s.

## Lend in a stall

A model tester showed that deadlock with `Thread.join(3000)` and a pipe. Release 0.3.0 did not have it.

**Fix.** A holder lends, whatever its thread does, once its task has waited for 1 s and the task's route has started no request for as long. Half of the task's remaining time applies if that is shorter.
It then lends to its later tasks at once. The mean service time is no measure for that timeout, since each stall would raise it.

**Tests.** `TaskTreeTest.holdersWhoseWaitLooksLikeWorkDoNotDeadlockAFixedGate` timed out in all five forms before. `WorkerGateTest.workingHolder*` pin the times. The tester's requests now take 1.06 s (0.07 s before the lending rule).

**Cost.** That second on a full gate. If every holder works for over a second, each can run beside one task, above the limit.
That stays open, since such a holder looks like one that polls for its task (`holderThatWorksForSecondsStaysWithinAFixedLimit`, expected to fail).

## An expired task borrowed a worker

A model tester sent requests with a 40 ms timeout whose holder submitted a task after 50 ms. 106 tasks started after their deadline, and 8 ran in a gate of 4.

**Cause.** Half of no remaining time is a stall at once, and lending never checked the deadline.

**Fix.** An expired task is shed before it can borrow (`WorkerGateTest.expiredTaskIsShedAndBorrowsNoWorker`). The script now has a peak of 4, and no late start.

**Cost.** The task of a transaction whose deadline has passed is shed, although its holder waits.

## Open: `acquire` does not enter the gate

A model tester's two requests each held a permit of `WorkerGate(2)` from `acquire`, and called `runCall`. Both hung for 30 s.

A failed attempt recorded that permit as the thread's. But a thread may hand its permits to other work, and it then passed the gate without any limit: 12 tests of `WorkerGateTest` failed.
The gate cannot see a handoff, so the caller must say which it is, with `CurrentPermit.attach` (`threadThatCalledAcquireNeedsNoSecondPermit`, expected to fail).

A second attempt lent a thread's last permit from `acquire` only to its own `runCall`, and under a fixed limit only after a stall of 1 s. The two requests then took 1.2 s, against 30 s and one shed.
But two threads that had handed their permits to jobs of 2 s then ran 4 jobs at once in that gate of 2, against 2. It was not kept, since `attach` avoids the deadlock and nothing would avoid the excess.

No rule can do both. In each program the gate sees `acquire` and then `runCall` from the same thread, with the permit open. A handoff is an assignment to a field, which it cannot observe.

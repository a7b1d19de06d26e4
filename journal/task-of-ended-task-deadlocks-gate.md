# The task of an ended task deadlocked a fixed gate

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. A request in `WorkerGate(4)` joined two tasks that its own task had submitted. At light load, 32 of 599 requests were answered.

**Cause.** Since [the fan-out fix](fan-out-bypasses-limit.md), a task waited only for its nearest ancestor's permit. Once that closed, the request's idle permit was never offered to it.

**Fix.** A task waits for the permits of all its open ancestors. Each still serves one task at a time, so the bound on concurrency is unchanged.

**Test.** `WorkerGateTest.taskOfAnEndedTaskUsesThePermitOfItsRequest`.

**Cost.** Not measured.

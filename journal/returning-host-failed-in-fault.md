# A returning host exited during a fault or a collapse

Found by a model tester. `up --hosts` exited 3 after 60 s if an `error` fault, or riders' load with controls off, kept
its first reads from being answered.

**Cause.** The start required a leader and an answer from every shard, which only a chain without load or faults
guarantees.

**Fix.** Once another host has been seen to serve, the wait for leaders ends after 12 s and that for answers after 3 s,
without failing. On one host, gateways refuse riders until the start is over, so no load can reach it.

**Test.** `LiveCommandsIT.returningHostServesDuringFaultAndListsIt`.

**Cost.** None.

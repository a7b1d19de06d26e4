# `status` showed old states as present

Found by a model tester. A frozen leader stayed `leader` beside its successor. A host that missed a restart listed the
kill for good, and could not resolve that replica's role.

**Cause.** The table ignored the age of a sample, and each host kept its own record of faults on other hosts' nodes.

**Fix.** An old sample gives `silent` and no figures, and a leader of an earlier term `deposed`. Each host tracks only
its own nodes, and `status` merges fresh reports.

**Test.** `LiveCommandsIT.frozenNodeIsSilentAndBlocksNoCommand` and `returningHostServesDuringFaultAndListsIt`.

**Cost.** Two new states in the table. `status` takes up to 2 s longer if a host has just failed.

# A fault on a role without a holder hung, and fired later

Found by a model tester. `fault ... store-0-leader --disk empty` on a leaderless shard never returned. After an
interrupt it blocked the repair, and erased the next leader.

**Cause.** The cluster waited for the holder without a limit, and its reply waited for the same future as the timeout.

**Fix.** The cluster answers at once that it is not ready, and the command repeats its request for 30 s, so the wait
ends with the command. The same goes for a target that is still starting. A paused or silent node no longer blocks a
command: the reply names it.

**Test.** `LiveCommandsIT.interruptedFaultOnRoleLeavesNothingPending` and `frozenNodeIsSilentAndBlocksNoCommand`.

**Cost.** None.

# An earlier switch of a cut-off host could win

Found by a model tester, by reading the code.

**Cause.** Switches were ordered by a counter, and then by name. Hosts that were cut off from each other counted separately.

**Fix.** A switch's version is the time of day, or one more than the highest version in fresh reports if that is larger.

**Test.** `LiveCommandsIT.earlierSwitchOfAnotherHostDoesNotWin`.

**Cost.** Across a partition, the order is only as good as the hosts' clocks.

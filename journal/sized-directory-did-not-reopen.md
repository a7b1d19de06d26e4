# An automatically sized directory did not reopen

Found by a model tester. The same `up` exited 2 on more cores, or after an upgrade from 0.1.0. So did the advised
`--scale`.

**Cause.** Sizing chose the scale and the shard count from the machine alone.

**Fix.** With stored bookings, `up` takes a sizing factor that gives their train count, and their shard count.

**Test.** `DirectoriesIT.takesLayoutFromDataAndSurvivesWrongCommand`.

**Cost.** A directory of a large machine opens at its own scale on a small one, if the memory suffices.

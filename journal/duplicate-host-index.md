# A second machine with the same host index was accepted

Found by a model tester. `status` alternated between two machines, whose replicas ran under the same names.

**Cause.** Nothing tied `--host-index` to the machine.

**Fix.** Before it starts anything, a host sends a nonce to its own entry of `--hosts`, and exits 2 unless it receives
it. Its nodes already needed that address to reach each other.

**Test.** `DirectoriesIT.refusesHostIndexOfAnotherMachine`.

**Cost.** A replacement must have its address before its command starts.

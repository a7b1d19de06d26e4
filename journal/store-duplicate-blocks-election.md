# A replaced machine that returned blocked elections

Found by a model tester. With [a duplicate replica](store-duplicate-replica.md) and 30 ms of delay, a shard elected no successor to a killed leader.

**Cause.** Both machines probed in each tick, and each change of incarnation counted as a restart. That discarded the votes and
probe replies in flight.

**Fix.** Only the first probe of an incarnation counts as a restart.

**Test.** `DuplicateReplicaTest.processAtAnotherAddressDoesNotBlockElectionOverSlowLinks`.

**Cost.** Not measured.

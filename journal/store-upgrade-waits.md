# An upgraded shard with a lost disk waits for the operator

Found by a model tester. A 0.3.0 shard with a deposed leader and one lost disk no longer starts. Still open.

**Cause.** Its disks equal those of [a shard beside a forked copy](store-forked-term.md). Starting would lose the bookings of that case, which is worse.

**Changed.** The message says which directory to move if none is foreign, and gives each one's booking count. The random fault test applies
that repair only after it has checked that the logs are ambiguous. That check showed a second case: a snapshot of format version 1 hides where earlier
terms ended, so a replica that only lags is enough.

The repair can empty a second disk before the first is repaired, so the shard may forget a vote. `StoreFaultsMain FOREIGN 3 5100619 1` fails
after such a repair, because a term's number is used twice.

**Test.** The expected failure `MigrationTest.opensVersion1ShardWithDeposedLeaderAndLostDisk`.

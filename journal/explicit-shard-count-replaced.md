# `up` replaced an explicit shard count by the directory's

Found by a model tester. Without `--scale`, `store_shards: 3` on a directory of one shard served one shard. No data was lost.

**Cause.** `MachineSizing.shrinkToLayout` matched a reduction by its number of trains alone.

**Fix.** An explicit count must reduce to the stored one, or `up` exits 2. A scenario with variants or a CPU limit still
takes any lower stored count, and says so, since releases have sized those differently.

**Test.** `MachineSizingTest.storedLayoutReplacesExplicitShardCountOnlyAsSizingWould`.

**Cost.** None.

# Clock skew undid an invalidation

Found by a model tester. Another instance's clock was 50 ms ahead, and it had a load in flight. After a commit and `invalidate`, the first instance read
the new value, and then the old one, for 10 of 10 keys.

**Cause.** `KeyValueCacheStore` accepts 1 s of skew, but the writer's date was compared with the invalidation without a margin.

**Fix.** An entry carries its possible skew, which is 1 s unless it is among the store's own 16,384 latest writes. The stored text is unchanged.

**Test.** `ClockSkewTest.invalidationHoldsAgainstAWriterWhoseClockIsAhead`.

**Cost.** An instance loads a key itself if another one reloaded it within 1 s of the invalidation. About 1 MiB for each store, by estimate.

**Still open.** Skew adds to `maxStaleness`, and can reorder values that changed without `invalidate`. `ClockSkewTest.noAnswerIsOlderThanTheBound` is expected
to fail. A reader cannot tell an old entry from a fast clock from a new entry from a correct one, since both have the same text. The same margin on every age would end all
sharing for bounds up to 1 s. A real fix needs the server's clock, which the store's two functions do not give.

**Second test round.** A model tester had three instances invalidate one key. They rejected and overwrote each other's reloads: 535 loads for 10 changes.
`ReloadKeepingStore` now keeps up to 16,384 own reloads (`loadsOnceAfterAnInvalidationAlthoughAnotherProcessOverwritesTheEntry`).

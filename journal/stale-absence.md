# The cache reported an absence older than its bound

Found by a model tester. With `maxStaleness` of 500 ms and a load of 1.5 s, reads that began 1 s after an insert got `NoSuchElementException`.

**Cause.** Only the age of a value was checked.

**Fix.** An absence from a load that took longer than the bound fails with `StaleValueException`.

**Test.** `LookAsideCacheTest.refusesAnAbsenceOlderThanTheBound`.

**Cost.** Such reads are refused.

# A read after `invalidate` joined an earlier load

Found by a model tester. With two instances on Redis, 110 and 151 of 24,000 requests committed a change, invalidated its key and read the value from before their commit. Release 0.3.0 had none.

**Cause.** Reads shared a load if the later of the key's two floors, for invalidations and for values, was equal. A fast load after another process's value puts the second
[5 ms in the future](clock-skew-undoes-invalidation.md#an-unwritten-load-let-the-earlier-value-return), so an invalidation in that time changed nothing.

**Fix.** Reads share a load only if both floors are equal. The tester's script has no such read in 24,000.

**Test.** `ClockSkewTest.readAfterAnInvalidationDoesNotJoinAnEarlierLoad` failed before.

**Cost.** One load for each such invalidation.

# An explanation said "Infinity times slower"

Seen by a model tester. The factor divides by the rate that a saturated node served, which can be 0.

**Fix.** The explanation states no factor then.

**Test.** `VerdictTest.statesNoSlowdownFactorForAShardThatServedNothing`.

**Cost.** None known.

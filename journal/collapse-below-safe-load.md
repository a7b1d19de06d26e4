# Loads below the safe load collapsed

Known from the manual, and reproduced by a model tester: `sweep` named 144 requests/s, but 112 to 115 did not recover with the same seed.

**Cause.** Bisection assumes that the verdict is monotone in the load. Near the tipping point it is not. Of the integer rates from 98 to
129, exactly 111 to 116 collapse, and no sample fell there.

**Fix.** The stable side of each stated boundary is sampled at the full 4% resolution, as far as half or twice its value. A failure
moves the boundary, and the sampling continues from there. No finite sampling can rule out a narrower region.

**Test.** `SweepTest.findsAVulnerableRangeBetweenTwoStableSamples`.

**Cost.** About 20 to 35 more points for each stated boundary, each run to its end for every seed.

## Below half of the safe load

The safe load speaks for every lower load, so its stable side is now sampled to the end of the axis. The test has three more ranges, from 700 requests/s,
which failed before. The default axis spans a factor of 200, which is 130 steps of 4%.

A narrower range cannot be excluded. Any search runs finitely many loads, and gets the same results from a chain that collapses only between two of them.

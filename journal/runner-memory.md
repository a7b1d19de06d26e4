# The runner's memory grew without levelling off

A model that measured release 0.5.0 saw the runner of a 20-minute run hold 609, 974 and 1,080 MiB at minutes 5, 10 and 15, and suspected a leak.

**Measurement.** A steady run of 11 nodes, on a machine whose default young generation was 588 MiB:

| minute | resident MiB | old generation, MiB | live objects, MB |
|--:|--:|--:|--:|
| 0.7 | 246 | 12.5 | 13.3 |
| 4 | 437 | 12.7 | |
| 7 | 606 | 12.7 | 13.4 |

**Cause.** No leak. The launcher allows a heap of 60% of the machine, so the young generation is large, and about 80 MiB of garbage a minute touches all of it before the first collection.

**Fix.** `run` and `up` limit the young generation to 256 MiB, as simulated runs already did. The same run then held 301 MiB after 1.5 minutes, and 315 to 317 MiB from 2.5 to 6.

**Test.** `LauncherIT.checkoutIsBuiltOnFirstUseAndAfterAnEdit` checks the limit.

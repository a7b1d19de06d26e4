# A run near a million requests/s did not finish

Known from the benchmarks: `steady` at 990,000 requests/s had not ended after 100 s on 32 cores (cost-of-a-run.md).

**Attempt.** That load needs a whole machine, so a smaller run was starved instead: `steady --controls on --scale 0.5` with one node in each tier and 21 s of load, on one core
beside two busy loops. It lost 98% of its requests and ended by itself after 105 s, as `invalid`, naming the generator's lag and the host's CPU. So a starved run can take over
100 s without hanging. This was one run, and it does not show that the large one ends.

**Not fixed**, and no deterministic test exists.

# The cost of a run

**Problem.** `./marisol run` took 245 s, a request 60 to 74 µs of CPU, and a compact node 1.0 s to start. The targets were 130 s, 0.6 times
and 0.4 s. Figures are from 32-vCPU AMD EPYC virtual machines with JDK 25.

## Control sets side by side

One measured period is 96 s, so two in sequence cannot meet the target. `run` now divides the cores among as many runs as fit, by the
estimate for the peak load with every surge. The thread that starts a run is confined, and its processes inherit that. Host use is
judged on the run's own cores. A scenario that restarts many nodes stays sequential, since fewer cores would lengthen its outage.

Three runs took 137.5, 136.6 and 137.5 s, with the usual verdicts and each half of the machine at most 49% busy: 7 s to start, 14 to warm up,
100 measured, 10 to drain the collapsed chain, and 6 to read back and check. The target is missed by 7 s.

## CPU per request

A quarter of the reference chain (10 nodes, 11,250 requests/s) wakes 5,100 times a second at about 150 µs each, which is 68 of its 74 µs per
request. With full batches the work itself is 13. So only fewer or cheaper wake-ups matter. Variants ran side by side, from 10 to 25 s:

| variant | µs per request, against the same round's base | outcome |
|---|---|---|
| The JIT's default trap limits | 88.7 against 84.5; 76.1 against 74.2 | Rejected. Gateway and booking loops gain 8%, but compiling doubles, and one run lost 4,133 requests |
| Transparent huge pages | 78.9 against 84.5; 69.4 against 74.2 | Still off, for the stalls in [jvm-options.md](jvm-options.md) |
| Compact object headers | 84.6 against 84.5; 74.1 against 74.2 | No gain |
| Samples as plain numbers instead of JSON | The reporting threads: 1.0 against 1.8 | Kept |
| Cache nodes poll every 8 ms instead of 4 | 67.5 against 74.1, with the same median | Not adopted. It adds up to 4 ms to each refusal of a miss, and the bound of 50 ms was not tested with it |

With the other changes of this release the quarter chain took 74.1 µs against 78.9 for 0.2.0, in one round, and the full chain 59, 63 and 67.
The target is missed. A period of 10 ms gives 0.67 times, but triples the median latency.

## The poll period

At 20,000 requests/s on one gateway, a period of 10 ms lost 1,009 requests. A loop now waits no longer than its recent load takes to make
0.6 ms of work, but at least 3 ms. The same run lost none, at 38.3 µs per request against 39.0. The default period is unaffected (56.9 against 55.9). One run each.

## Starting a node

| one compact cache node, mean of six | CPU | private memory |
|---|--:|--:|
| Before | 908 ms | 39 MiB |
| Java serialization on the pipe instead of Jackson | 745 ms | 35 MiB |
| And default compile thresholds | 615 ms | 33 MiB |

The first change is kept. It gained less than Jackson's 40%, because deserializing records generates method handles. The lower thresholds stay, since they
save a sixth of that tier's CPU during a run. The overload warm-up also stays: only gateways and booking nodes run it, and any run can stall.

# The cost of a run

**Problem.** `./marisol run` took 245 s, a request 60 to 74 µs of CPU, and a compact node 1.0 s to start. The targets were 130 s, 0.6 times
and 0.4 s. Figures are from 32-vCPU AMD EPYC virtual machines with JDK 25.

## Control sets side by side

One measured period is 96 s, so two in sequence cannot meet the target. `run` now divides the cores among as many runs as fit, by the
estimate for the peak load with every surge. The thread that starts a run is confined, and its processes inherit that. Host use is
judged on the run's own cores. A scenario that restarts many nodes stays sequential, since fewer cores would lengthen its outage.

Three runs took 137.5, 136.6 and 137.5 s, with the usual verdicts and each half of the machine at most 49% busy: 7 s to start, 14 to warm up,
100 measured, 10 to drain the collapsed chain, and 6 to read back and check. That missed the target by 7 s, until the drain was shortened.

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

A second attempt, on a busier host. Four alternating starts each; every row adds to the last:

| one compact cache node | CPU, mean and worst | private memory | outcome |
|---|--:|--:|---|
| Java serialization, dynamic class archive | 1,042; 1,151 ms | 34 MiB | |
| `RecordLineCodec` | 1,047; 1,205 ms | 34 MiB | Kept. No gain alone, since reflection generates method handles too |
| Reflection through native accessors | 916; 987 ms | 33 MiB | Kept |
| A fixed Netty machine id and SLF4J provider | 877; 962 ms | 33 MiB | Dropped: within the noise |
| An AOT cache without replayed training | 670; 710 ms | 32 MiB | Kept on JDK 25. Training takes 6 s instead of 2.4 |

With Java serialization the AOT cache gained only 10%, and with replayed training it lost 14%. C1 is still nearly half of the CPU.
Of the memory, 9 MiB are written pages of the archive, 8 the heap and 6 the compiler's arenas.

## Draining a collapsed chain

The drain took 10.0 s, exactly the queue timeout: the booking nodes' pools held more abandoned requests than even the accelerated store
could serve. The runner now expires those queues once every rider has finished. Work that holds a pool slot still completes before the read-back.
In one run on 32 reserved cores the drain then took 2.1 s, and the whole command 129 s.

## Longer polls and JIT options, again

Eight quarter chains ran side by side on four reserved cores each, for three rounds. Figures are µs per request without compilation,
which was 2.5 to 4.7 unless stated. No run lost a request.

| variant | rounds 1, 2, 3 | p99, round 3 | outcome |
|---|--:|--:|---|
| As shipped | 54.2, 41.0, 41.1 | 20.2 ms | |
| Caches poll every 8 ms | 49.5, 38.0, 39.1 | 24.4 ms | Rejected, see below |
| Replicas poll every 4 ms | 52.9, 39.9, 40.5 | 25.1 ms | Rejected, see below |
| Compile thresholds × 0.1 in light nodes | 53.0, 40.5, 40.9 | 21.0 ms | No gain |
| Twice the C1 inlining size | 52.9, 40.4, 40.8 | 21.1 ms | No gain |
| Huge pages in light nodes | 50.7, 40.8, 39.2 | 21.2 ms | Still off |
| Trap limits of 1 in busy nodes | 50.5, 39.2, 38.0 | 20.7 ms | Rejected: compiling took 5.2 to 9.5 |
| Both polls, the thresholds, and huge pages in all nodes | 46.8, 37.7, 36.4 | 27.6 ms | 0.89 times, far from 0.6 |

Longer polls cost requests. `search --vary all --scale 0.1 --seed 770000 --incidents 200 --controls on` lost 308,049 as shipped, 310,350 with 8 ms
in the caches, and 313,455 with both. Incidents that lost nothing fell from 133 to 128 and 130.
The same quarter chain took 89 µs on a shared host, so the host matters more than any variant.

## The soak

`random-faults` ran for 20 minutes at 9,000 requests/s on 14 nodes, and lost 91 of 11.0 million requests with no safety violation. Other work filled
the host at 1,166 s, so its verdict is `invalid`. In the second half the runner grew from 611 to 626 MiB, and by 3 in the last 400 s. Generators grew by 1 to
2 MiB, and the two replicas that never restarted by 1 and 2. Cache and booking nodes grew by up to 0.9 MiB a minute between their restarts, the longest-lived cache from 37 to
47 MiB in 12 minutes. A run does not collect their old generation, so they do not level off within it.

## High rates and 1,000 nodes

One run each on 32 reserved cores. `steady --controls on --scale 18`, with 8 gateways, 8 booking nodes, 8 caches and 3 shards, served 810,000 requests/s for 30 s and
lost none. That was before the AOT cache. Nodes took 12.6 µs per request and generators 10.6, so 1,200,000/s would need 28 cores. At 990,000/s the run did not finish
within 100 s, nor did 0.2.0 at 810,000/s. In a saturated booking node, about 15% of the samples allocate lambdas through a native call, and 8% read the clock.

`thousand-nodes` with controls on and a recovery window of 12 s started in 30 s, lost nothing, and took 149 µs per request and 35.8 GiB.

## Lambdas without speculative traps

With `PerMethodTrapLimit=0`, C2 of JDK 25 calls `Unsafe.allocateInstance` natively for each capturing lambda: 60 ns against 16 in a loop, and 5 to 8% of a
gateway's or booking node's samples. JDK 17 does not. The guess was that C2 counts traps only for a method that has a profile. Excluding
`DirectMethodHandle.allocateInstance` from compilation and forcing its inlining did nothing; also raising its thresholds, so that it is never profiled, gave 16 ns.
This relies on HotSpot's internals, and a later JDK may lose the gain.

Three alternating runs of a fifth of the chain, on two cores of a busy host, took 89 to 119 µs per request, so the unchanged C1 loops are the reference. The gateway's and booking
nodes' loops were 0.745, 0.742 and 0.726 of those before, and 0.687, 0.699 and 0.690 after. That is 6% of these loops, and under 3% of the chain.

The profiles are otherwise flat: the kernel's task switch has 9 to 13%, and no Java method over 3%. The rest of the target needs fewer wake-ups.
For a simulation on one core, the same options took 44.7 s of CPU against 38.3 and 40.9, and huge pages with a 128 MiB young generation 38.9. Neither is used.

## Starting a node, third attempt

Most of the code that C1 compiled during a start was the JDK's class generation, jar reading and collections. Six alternating starts of one cache node among 1,000,
on a busy core, where one variant's starts differ by up to 35%:

| version | CPU, mean and worst | private memory |
|---|--:|--:|
| Before | 659; 865 ms | 33.7 MiB |
| **All changes** | 520; 630 ms | 24.4 MiB |
| But low compile thresholds for the JDK too | 604; 803 ms | 28.5 MiB |
| But Netty's default allocator and machine id | 572; 687 ms | 25.8 MiB |
| But a young generation of 4 MiB, not 2 | 468; 634 ms | 25.1 MiB |

The fourth change avoids a record's `equals`, a fifth of the request thread's samples; it was not timed alone. Some compilation only moves: with 128 caches under load,
25 s into the run, their compilers took 5.7 µs per request against 0.6, and the tier about 3% more relative to the other tiers. A node then held 26.8 MiB against 34.8. One run each.
A class path without the testbed's jars gained 5%, within the noise, and an archive of only the cache tier 2 MiB and no CPU. Neither is used.

`RecordLineCodec` stays, since the AOT cache gained little with Java serialization. Its fuzz test found that it accepted trailing bytes, and threw `ClassCastException` for another type.

## Against 0.2.0 and the baseline

79f7578 alternated with each on 32 reserved cores, with controls on. docs/cost.md has the commands. No run broke a promise. Ratios are of medians.

| | aafcc93 | 79f7578 | ratio | target |
|---|--:|--:|--:|--:|
| `cold-cache`: lost requests, no bookings among them | 4,977; 4,949; 4,966 | 4,838; 4,876; 4,869 | 0.98 | |
| µs per request before the trigger | 61.4, 70.1, 71.8 | 54.8, 59.8, 53.3 | 0.78 | 0.6: missed |
| In the last 10 s | 54.1, 62.0, 67.8 | 58.6, 53.1, 52.4 | 0.86 | 0.6: missed |
| Median latency before the trigger, ms | 2.86, 3.04, 3.15 | 2.77, 2.88, 2.75 | 0.91 | 3 ms: met |
| µs per request at 450,000/s, none lost | 16.2, 16.9, 16.6 | 15.7, 14.6, 14.3 | 0.88 | 0.5 at saturation: missed |
| A simulated incident: CPU, s | 32.7, 39.1, 35.3 | 29.6, 28.3, 25.0 | 0.80 | 0.5: missed |
| Its wall time on four cores, s | 18.0, 22.3, 20.1 | 20.1, 19.2, 16.4 | 0.96 | |
| A compact node's CPU until `up` serves, ms | 987; 1,170; 1,123 | 433, 420, 411 | 0.37 | 400 ms: missed |
| Its private memory, MiB | 39.6, 39.6, 39.6 | 26.3, 26.1, 26.7 | 0.66 | 25 MiB: missed |

450,000/s is below saturation; it is a rate that both versions serve. The simulation and the start ran at the same time, on disjoint cores.

| `cold-cache` | a02cb8d | 79f7578 |
|---|--:|--:|
| Lost requests | 98,099; 97,548; 99,242 | 4,914; 4,860; 4,963 |
| Lost bookings | 9, 2, 10 | 0, 0, 0 |
| µs per request before the trigger | 125.7, 94.2, 131.7 | 56.3, 64.5, 79.5 |
| In the last 10 s | 84.6, 90.7, 109.2 | 59.4, 61.7, 59.7 |
| Median latency before the trigger, ms | 3.60, 3.22, 3.55 | 2.86, 2.93, 3.18 |
| p99, ms: worse | 17.7, 16.4, 17.4 | 20.1, 20.2, 20.7 |

That host was busier, above all in the first and third runs of a02cb8d. The same build took up to 79.5 µs there, against 59.8 in the first comparison.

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

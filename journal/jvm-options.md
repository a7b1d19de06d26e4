# JVM options

**Problem.** The first full run used 411 s of CPU in 37 s, and in its first 10 measured seconds the C2 compilers of 43
JVMs took 61 µs per request, more than any tier. On 8 cores the run was invalid. Figures are from a 32-vCPU virtual
machine with JDK 25, `steady` with controls on, one run each. "8 cores" is `taskset`, with three such runs side by side.

## Compiler

µs per request, in seconds 1–10 and 10–19 of the measured period:

| option | cores | C2 threads | all node threads | valid |
|---|---|---|---|---|
| Tiered everywhere, 3 s of full-rate warm-up, TCP | 32 | 61, 14 | 194, 121 | yes |
| Compile thresholds × 0.3, Unix sockets | 32 | 40, 29 | 144, 123 | yes |
| Default thresholds, less inlining, 8 s of warm-up | 32 | 21, 13 | 139, 125 | yes |
| Tiered everywhere, compiler threads at nice 19 | 8 | 75, 38 | 157, 126 | no |
| C1 for caches and stores, nice 19 | 8 | 24, 4 | 130, 115 | no |
| C1 everywhere | 8 | 0 | 134, 133 | yes |
| C1 for caches and stores, 4 ms polls | 8 | 25, 2 | 128, 92 | no |
| The same with `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 8 | 13, 2 | 116, 90 | yes |
| The same with thresholds × 0.5 | 8 | 14, 4 | 114, 95 | yes |

- Lower thresholds were a wrong guess: they only add colder methods to the queue.
- Less inlining made the request loops about 14% slower.
- A low compiler priority starves the compiler exactly when interpreted code has filled the cores.
- C2 halves a gateway's cost (36 to 21 µs) but takes seconds per JVM, so only nodes with 4,000 requests/s get it.
- The start of the measured period runs branches that the warm-up did not, and each such branch discards a large
  compiled method. Compiling without speculative traps halved the C2 time there and cost no measurable steady CPU.

## Collector

| option | result |
|---|---|
| G1 against Serial, 16 MiB young, 8 cores | 2 µs more per request, 2.3 GiB more memory, median pauses 1.6–2.6 times as long |
| Transparent huge pages | About 4% less CPU in one side-by-side run. Dropped: a later, overloaded run with them had pauses of up to 1.1 s under G1 |
| ZGC generator, heap free to grow | Its kernel time rose from about 6 to 25 µs per request in one run, and it fell 100 ms behind. Page faults were the likely cause; a pre-touched heap ended it |
| ZGC generator, 256 MiB soft limit | Collected continuously in a collapse. 640 MiB does not |
| Serial in `retry-storm` | Every queued query survives. Median pauses of 23 ms left the store 87–90% busy, which is `degraded`, not `collapsed` |

Nodes with bounded pools use Serial with a small young generation and an old generation that a run does not fill.
Generators, and nodes whose pools are unbounded, use ZGC.

With a 640 MiB soft limit, ZGC never rested in a full-scale `retry-storm`: 4.9 cores in the stores and 3.1 in the
booking nodes, on a host 93% busy, with 19 GiB resident. At 1,500 MiB they took 2.3 and 0.9 cores, the host was 76% busy
and 31 GiB were resident. The limit now follows the request rate.

## The first measured seconds

At 450,000 requests/s the cache-hit p99 was 72–136 ms for four seconds and 24 ms afterwards, and 15,847 refusals were
late. The guess was a short warm-up, but repeating its last step until the CPU settles did not cure it. The JVMs' logs
showed three causes, which were removed together; the p99 of those seconds fell to 22–24 ms, with no late refusal.

| cause | change |
|---|---|
| No entry expires during the warm-up, so C2 speculated that a fill finds none. Trap limits do not cover that | `-XX:-UseTypeSpeculation` |
| A cache node's first young collection copied the preload, for 22 ms | A full collection after the preload |
| A generator began a proactive major collection | `-XX:-ZProactive` |

The full collection was wrong for 973 small caches: it raised the first second's p99 from 15 to 336 ms. Only a preload
of 10,000 entries or more gets it.

## A thousand nodes

A cache node with 46 requests/s wakes for each, at about 200 µs, so the tier takes 15 cores whatever its code does.
The slowest refusal was 55 ms on 799 nodes and 51 ms on 1,000. With the cache nodes at nice 10, so that they do not
preempt the booking node that wakes them, and with the reused buffers of [http2.md](http2.md), it was 40, 41 and just
under 50 ms in three runs. That margin is thin.

Code that runs a few times a second stays interpreted for minutes. On 243 cache nodes with the same load per node,
`CompileThresholdScaling=0.1` cut that tier from 269 to 225 µs per request: 23 in the loops, 11 in reporting and 13 in
compilation during the run, less 3 in the collector. Loops also no longer wake every 250 ms when they have no timer,
which took the reporting threads from 0.9 to 0.7 thousand context switches a second.

## Memory over 20 minutes

The nodes grew by about 15 MiB a minute more than their bookings explained. Samples of each process over `random-faults`
(8 cores, 32 nodes, 31,500 requests/s) put nearly all of it in the replicas' old generation, and native memory was flat.
After 15 minutes a full collection found at least half of a replica's 26 MiB dead. Raft log entries live for 100 s, until
the next snapshot, and each booking replaced a seat bitmap. Both were promoted, and the old generation is never collected.

| replicas | old generation of each, per minute | resident memory of all 12, per minute |
|---|--:|--:|
| As before | 1.4 MiB | 14 MiB |
| G1 with a small initial heap, stopped after 9 minutes | | 18 MiB. It grew its heaps to as much as 155 MiB instead of collecting them |
| **A 24 MiB young generation with 15 ages, and bitmaps updated in place** | 0.43 MiB, or about 95 bytes a booking | 4 MiB |

The two changes of the last row were measured together. The larger young generation costs each replica 18 MiB once. All
nodes together grew by 4.6 MiB a minute over the last ten minutes, and by 9.6 over the whole run, whose start includes
compilation and the first use of survivor spaces. Cache and booking nodes still add 0.2 MiB a minute each to their old
generations.

## Late refusals in a long overload

Ten minutes of `bookings-overload` at 11,550 requests/s on four hosts had 340 late refusals. The same build and load on one
8-core machine, with safepoints logged, had none in 3.9 million: the median took 10 ms, and the slowest 45.5. The guess was
a full collection in a replica, and there was none. Ten young collections of replicas took 22 to 39 ms, and no other
node paused for over 22 ms. One such pause plus the usual 10 ms is just inside the bound, so the network between four hosts,
or a stall of one of them, takes the refusals that wait for it past 50 ms. That last step is inferred, not observed.

## C2 for light nodes, again

With C2 in every node, the caches' loops fell from 15.8 to 9.2 µs per request and the replicas' from 32 to 23 (8 cores, one
run each). Compiling still took 6 to 9 µs after 50 s, and the run took 26 s longer. It stays off, since a restarted tier
would compile on the cores that its recovery needs.

`PerMethodTrapLimit=0` has a price on JDK 25: profiles show each capturing lambda allocated through a native call, which is
up to 9% of a busy gateway. With the default limits the gateways' and booking nodes' loops were 7% and 4% cheaper in one
run. The limits stay, for the reason under "Compiler".

## Class archive

One cache node with Serial and C1, until it listens, on a busy machine:

| option | JDK 17 | JDK 25 | training |
|---|---|---|---|
| None | 1,310 ms of CPU, 42 MiB private | 1,320 ms, 49 MiB | |
| Dynamic archive | 720 ms, 41 MiB | 740 ms, 48 MiB | 4 s |
| With `ArchiveRelocationMode=0` | 690 ms, 26 MiB | 33 MiB | |
| AOT cache | | 760 ms, 34 MiB | 9 s |

The dynamic archive gives the same gain as the AOT cache on both JDKs. The runner trains it in the background, so only
a cluster of compact nodes waits for it. The self warm-up adds 100–300 ms to a restart, mostly class loading.

## Replicas that serve mostly bookings

A replica's rate was taken as a tenth of its shard's share of the requests, so one that served only bookings kept C1 up to 40,000 a second. It is now the share of bookings, if that is higher.

One shard of one replica, 24,000 bookings/s for 30 s with controls on, on 3 cores and JDK 25, in turn:

| | replica's cores, first 10 s | last 10 s | p99 of the worst second |
|---|---|---|---|
| C1 | 0.70, 0.70, 0.76 | 0.72, 0.76, 0.73 | 34, 102, 86 ms |
| C2 | 0.61, 0.61, 0.57 | 0.52, 0.50, 0.49 | 50, 120, 50 ms |

No run lost a request: these cores could not offer a rate that fills the replica. With three replicas at 8,000/s, one run each, C2 cost more in the first 10 s (0.76 cores against 0.54) and less in the last (0.53 against 0.66).
`TierCostsTest` checks the choice. A `release` with its own `booking_share` does not count, as no surge does.

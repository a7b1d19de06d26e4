# A million requests/s on one machine

Both verdicts are valid at 1,000,000 requests/s, in three runs of three. **Not reached:** collapsed gateways that read every attempt, and 2,000,000 requests/s with controls on.

## The scenario

`cache-restart` at scale 22.25, with 8 gateways, 8 booking nodes, 8 cache nodes and 3 shards. The pools and the cache keep the totals of the scaled default. The hit ratio is 92%, and the store is 80% busy.

| choice | why |
|---|---|
| 3 shards | A shard has a [fixed cost](store-at-a-million-requests.md) of a quarter of a core |
| 8 gateways, not 10 | A collapsed gateway uses its whole core, so their number bounds their CPU. Healthy, they are under half busy. One short run with each: valid with 8, and invalid with 10, on a host with busy neighbours |

`ResourceEstimate` charges 20 µs and 15 kB for each request/s above 45,000, fitted to the first runs. The command warns that it may need 38 cores.

## Problem

At 07641203, all three runs were invalid with controls off: a generator fell 8,072, 486 and 573 ms behind, against a limit of 250. With controls on they lost 628, 97,930 and 0 requests, all in their first seconds.
I had blamed cold code for both, and too low a priority of the generators. Two short runs with lags of 160 ms had looked like a cure.

## Method

Four times a second, a script read each thread's run time and its wait for a core from `/proc`. It lined these up with every JVM's log of safepoints and collections, and with each generator's lag from its history.
The machines had 32 AMD EPYC vCPUs, and differed by a third in speed. *Steal* is the cores that the vCPUs waited for their host. Unless stated, a figure is of one run with the fault at 10 s.

## Why the generators fell behind

| change, each on top of the last | longest lag | requests over 50 ms late | steal |
|---|--:|--:|--:|
| None in effect | 6,790 ms | 14,280,141 | 1.2 |
| G1 does not grow the heap in answer to long pauses | 333 ms | 210,114 | 0.2 |
| The warm-up includes a collapse | 299 ms | 659,821 | 1.0 |
| 6 MiB young, no ageing, one collector thread | 194 ms | under 1% | 0.8 |
| Batches of 4,096 overdue arrivals, not 256 | 48 ms | 0 | 0.0 |
| The same at full length, with the nodes at nice 10 | 327 ms, at 82 s | 41,523 | 0.0 |
| `MinHeapFreeRatio=0`, at full length | valid | | 0.2 |

The steal differs between the rows, so only the large steps are established.

- **The heap grew inside pauses.** G1 answers a high share of pauses by growing the heap, here from 640 MiB to 2 GiB with 67 MiB in use. `AlwaysPreTouch`, which was meant to prevent page faults, then touches the new pages before the pause ends.
  A page that the virtual machine has not used before took 3.2 s per GiB, against 0.04 for one that it has. Pauses reached 3.5 s. `GCTimeRatio=0` changed nothing; `G1ExpandByPercentOfAvailable=0` did.
- **It grew a second time after a minute,** when a marking cycle ended with under 40% free. No short run shows that.
- **The warm-up never filled a socket or a pool.** Generators compiled on 4 cores in the fifth second of the collapse, and gateways and booking nodes spent up to 5.7 cores in the kernel, against 1.7 before the fault. With a real collapse of 5 s in the warm-up, the generators' compilers take 0.5 cores.
  It is for controls off alone, since any control would carry what it learns into the measurement. It adds about 10 s.
- **Retries starved the arrivals.** An iteration sent every retry that was due, but only 256 first attempts. After a pause, retries come in bursts a timeout later, and the arrivals fell further behind in each iteration although the loop was a third busy.

What gained nothing:

| option | result |
|---|---|
| Gateways and booking nodes at nice 10 | A lag of 58 ms against 48. Generators wait for a core while 6 are idle, so the wait is the kernel's placement, and not a shortage |
| The JIT's default trap limits, now that the warm-up runs every path | The gateways read 1.67 million attempts/s against 1.68, and the first second's p99 was 76 ms |

## With journeys

`national-release` at scale 12 on one machine, with 8 gateways and 8 booking nodes. Refreshes raise the offered load of its collapse to 1.7 times the healthy one.

| controls off | longest lag | generators' compilers at the peak |
|---|--:|--:|
| Large batches for the steps of journeys too; 11 generators | 179 ms | 1.3 cores |
| 17 generators, two runs | 253 and 332 ms | 2.5 and 2.3 |
| The warm-up's collapse has whole journeys and lasts 11 s; `GCTimeRatio=1` | 44 ms | 0.7 |

More generators did not help, against my guess. They are kept since each of 11 had used 0.77 cores, which leaves nothing for steal. The lag was one event: large allocations started three collections within 50 ms, probably as the tables of all connections doubled at the peak,
and marking began. The warm-up had shortened the journeys to 200 ms, so in its collapse they all ended early and the tables stayed small. Two runs with 10 cores of steal were invalid, one of them with Serial in place of G1.

With controls on, G1 had a longest lag of 27 ms and ZGC of 112, at 0.4 and 1.7 cores of steal. G1's loops took 2.7 cores against 3.1. Every generator now gets G1 from 100,000 requests/s on. Its pauses, of up to 24 ms there, add to recorded latencies.

## The first seconds with controls on

The code was not cold. At 1,600,000 requests/s the gateways shed a quarter of their requests for 6 s, and then none, at the same CPU. That is the time in which [`CpuBudget`](cpu-pacing.md) doubts a learned limit.
The preload causes several collections within a second. An idle loop took them for the stalls of a quota, and learned the CPU that it had used between them, which is almost none. I inferred this from the timing, and did not log the share.

A stall now excludes the collector's pauses, and a node forgets its learned share after the preload. The two went in together. The first second's p99 is still 3 to 4 ms above the later ones, while booking nodes compile the refresh of expired entries.

## Results

`./marisol run million-requests`, three runs. 0.4.0 was not run, since it is invalid from 450,000/s on. All three exited with 0. One earlier run, before the changes for journeys, also gave both verdicts and lost nothing with controls on.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| The whole command | 288 s | 305 s | 280 s |
| Time that the vCPUs waited for their host | 3 s | 20 s | 1 s |
| Off: verdict | collapsed | collapsed | collapsed |
| Off: nodes' cores at 60 s | 16.6 | 15.5 | 14.8 |
| Off: nodes' GiB at 70, 80 and 90 s | 27.5, 30.2, 31.0 | 26.5, 28.4, 28.8 | 27.3, 28.2, 28.6 |
| On: verdict | recovered | recovered | recovered |
| On: lost requests | 0 | 18 | 0 |
| On: nodes' CPU per request; slowest 1%, before the trigger | 8.2 µs; 25.9 ms | 8.2 µs; 25.9 ms | 6.3 µs; 22.9 ms |

The 18 requests were not traced. The memory's growth is the booking nodes' promoted garbage, at about 40 MiB/s each. It ends at their heap limit of 2 GiB, where a full collection takes 0.5 s.
In the one full run that was sampled, all processes held 46, 48, 48 and 49 GiB at 70, 80, 90 and 95 s. No longer collapse was run. [where-the-time-goes.md](where-the-time-goes.md) has the profile.

## What is left

**The collapsed gateways read 1.3 to 1.9 million of the riders' 4 million attempts/s.** The others time out behind full sockets, so these figures understate the cost of the whole load. A gateway takes 4.4 µs for an attempt and its four calls, against a roofline of 1.3.
No method has over 10% of its profile, and the leading ones are first reads of the four reused objects of a request. Reading all attempts at today's costs would need 19 cores of gateways and 13 of booking nodes, so both must become about 2.5 times cheaper.
That takes [one sequential record for a request](rpc-request-path.md#what-remains), which was not built.

**2,000,000 requests/s with controls on** needs about 27 of the 32 vCPUs. Past that, latency makes riders hedge and the collectors copy, and both take more CPU.

| gateways × loops | generators | result |
|---|---|---|
| 8 × 2 | ZGC | Invalid in both runs after the fix above: 1,038,481 lost in one, and under 95% goodput in the other |
| 8 × 2, with no learned CPU limit | G1 | Under 95% goodput. So `CpuBudget` is not the cause here, as I had guessed |
| 14 × 1, 6 booking nodes, 4 shards | G1 | Ended early |
| 12 × 1 with 32 MiB young, 6 booking nodes | Serial, 6 MiB young | Valid, with 61 requests lost and a p99 of 42 to 54 ms from 3 s on |

The last row is not shipped, since a full collection of Serial would stall a generator in an overload. A p99 of 25 ms also needs shorter pauses in the replicas, which reached 65 ms.
A gateway's profile is led by its popularity sketch and cache rows, at 26%, and a generator's by the history's bitmaps and the key tables, at 22%. All are cache misses, which a lookup of all keys of one read could overlap.

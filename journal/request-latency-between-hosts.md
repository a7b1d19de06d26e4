# The latency of a request between hosts

## Problem

At full size the typical request took 20 ms with controls on, where the network's round trip is 3 ms. The target is 6 ms, at under 0.3 packets per request. The cluster sent 0.10 to 0.12.

## The slice

`benchmarks/packet-cost --round-trip 3` relays packets between network namespaces through TUN devices, since the machine's kernel has no `netem`. `--stall 0.2 10` also holds each host's packets for 20% of the time, in
stalls of 10 ms on average. The share is the cluster's steal time. The length is a guess, and the processes keep running.

The slice has one generator, two gateways, a booking node, a cache node and one shard, on three hosts and a load host. Each of the riders' connections carries its full-size rate: 5,740 requests/s with 48 generators,
and 7,650 with 36. It ran on four cores of a busy machine, and latencies are of the reads in 9 s. A slice of 50,000 requests/s filled those cores, and was useless.

The former code takes 9.7 ms in it, and 19.7 ms with stalls. With stalls it also sends a third fewer packets than its schedule allows, as the cluster did (0.10 to 0.12, against about 0.14).

## Where the milliseconds went

About 64% of the requests are hits of the edge cache. **So the median request is a slow hit:** the 78th percentile of the hits. Under 50% of hits it would need two round trips, and 6 ms would be impossible.
The parts are computed from the schedules, and the last two rows are measured.

| mean wait of a hit, ms | before | now |
|---|--:|--:|
| For the generator's write | 2.0 | 0.75 |
| Round trip | 3.0 | 3.0 |
| For the gateway's poll | 0.5 | 0.5 |
| For the gateway's write | 2.0 | 0 |
| For the generator's poll | 0.5 | 0.1 |
| Work, wake-ups and the relay, estimated | 0.7 | 0.7 |
| Sum | 8.7 | 5.1 |
| Median of all requests | 9.6 | 6.1 |
| The same with stalls | 19.7 | 13.8 |

The gateway's interval of 4 ms saved no packet: it answered 250 packets/s with 250 packets/s, at another phase.

## Roofline

A connection that is written every `T` costs `2 / T` packets/s with its replies, which carry the acknowledgements. With `n` requests in each write that is `2 / n` packets per request, for any number of connections.
Only the riders' hop affects the median, so the other hops keep their 4 ms and it gets the rest of the budget.

| hop, at 1.65 million requests/s | busy connections | period | packets per request |
|---|--:|--:|--:|
| Gateway to booking node, with two loops a gateway | 288 | 4 ms | 0.087 |
| Caches, store, replication and feed, estimated | about 80 | 4 ms | 0.025 |
| Riders, 11 or 12 requests in each write | 6 for each generator | 1.5 ms with 36 generators; 2 ms with 48; 4 ms with 96 | 0.18 |

A hit then waits up to `T`, so the limit for the median is 3 + 0.78 `T` = 4.2 ms with 36 generators, if every process woke for every packet at no cost.

## Design

| rule | why, and the alternative |
|---|---|
| A loop writes the requests of all its connections together, when they average 11 each (nodes: 24), or after 3.5 ms (`RequestRounds`) | It needs no estimate of a rate or a connection count. A count for each connection would not work with the third rule |
| A server writes once for each read, and otherwise after 10.5 ms | Hits leave in the iteration that read them, and other replies join the next such write. No limit at all would send a packet in each poll, for the misses |
| A generator changes between a gateway's loops with each round | Loops then cost no packets. One connection for each generator would load the loops unevenly, and route by key in secret. Changing every 20 ms costs a packet each time, and gives a loop bursts |
| A gateway's loops divide its edge cache only beyond the cell count | A cell's gateway used a quarter of its budget, and a second loop halved each table |
| A generator that spins polls every 0.25 ms | Those polls cost no wake-up |
| Loss excludes the retransmissions that the remote end reports as duplicates. A queue must show in three samples, above the path's shortest round trip | See below |

**The [pacer](write-pacing.md) took a stalled host for a full network.** A stall causes a needless tail loss probe, and a long smoothed round trip. Each raised the interval of both ends for about a second.
Netty's copy of `TCP_INFO` lacks `tcpi_dsack_dups` and `tcpi_min_rtt`, so `TcpInfo` reads the structure itself. The emulated TCP now counts only the retransmissions of dropped packets too.

## What each change gains

Median in ms, one run each. Each row adds to the one above.

| step | requests/s on a connection | quiet | stalls of 5 ms, 10% | of 10 ms, 20% |
|---|--:|--:|--:|--:|
| Before | 5,740 | 9.7 | 11.1 | 19.9 |
| Rounds of 10 requests, and replies in the same iteration | | 6.9 | 9.5 | 16.0 |
| The pacer ignores stalls | | 6.9 | 7.9 | 13.1 |
| Fewer generators | 7,650 | 6.6 | | |
| Rounds of 11 | | 6.8 | | |
| The generator spins, and polls every 0.25 ms | | 6.1 | | |

With two loops a gateway and halved edge caches, the second row was 7.5 ms, and the hits fell to about 56%. The generator's host then sent 1,150 packets/s against 1,049 with one loop; before, 1,037 against 537.
The slice has one cell, so it cannot show the edge cache's new size. `EventLoopsTest` does.

Three alternating pairs at 7,650 requests/s on a connection, with one loop:

| | median before | median | p99 before | p99 | riders' packets per request before | now |
|---|--:|--:|--:|--:|--:|--:|
| Quiet | 9.6, 9.8, 9.6 | 5.9, 6.1, 6.4 | 44, 45, 45 | 46, 47, 48 | 0.07 | 0.18 to 0.19 |
| Stalls of 10 ms, 20% | 19.4, 19.7, 19.7 | 13.5, 13.8, 14.8 | 109, 109, 114 | 98, 99, 102 | 0.04 | 0.08 to 0.09 |
| Controls off, quiet, one pair | 23.6 | 20.7 | 43 | 43 | 0.07 | 0.13 |
| Controls off, stalls of 10 ms, 25% | 54.6 | 38.0, 41.2 | 150 | 120, 127 | 0.04 | 0.06 to 0.07 |

The riders' packets are twice those that the load host sent. Quiet, controls off gain little, since each of their reads crosses two more hops of 4 ms. Their generator did not spin, and their quiet run had the rejected rule below,
which acts only under congestion.

Their booking node needed the full size's workers for each request/s. With an eighth of them it could hold a request for only 11 ms, and any stalls collapsed both versions. At full size that time is 91 ms.

## At full size

One pair on 24 machines, before the trigger, with other changes too. The generators spun.

| | median | p99 | packets per request |
|---|--:|--:|--:|
| Controls on: 0.5.0; now | 20; **6.3 ms** | 230; 128 ms | 0.10 to 0.12; 0.23 |
| Controls off | 55; 45 ms | 253; 274 ms | About 0.24 now |

The median with controls on was 8.3 ms in that run's final period. An earlier cluster took 17.4 ms. It had the rounds, but halved edge caches, no polls at 0.25 ms, and other machines with more steal time.
Those causes were not separated. The run with controls off collapsed before its trigger.

The sockets of two hosts were sampled. With controls off, a load host's connections wrote 193 times a second, where their rounds allow about 225, so the pacer hardly delayed them. A node host with heavy steal time
had smoothed round trips of 60 to 67 ms on all its connections, against a shortest of 1 ms. The pacer then kept 30 ms, which is its rule. It cannot tell such a delay from a queue of packets.

## Rejected: a shorter interval for replies

While the pacer has an interval, both ends keep it, so a call waits twice. The commit "Try to let a server that has read write after half its interval" removed the second wait, and was reverted.

| median, ms | without | with |
|---|--:|--:|
| Controls on, stalls for 20% of the time | 12.6, 12.2 | 12.5, 12.3 |
| Controls on, 35% | 24.7 | 22.6 |
| Controls off, 25% | 38.0, 41.2 | 38.6, 37.3 |

That is within the noise, except perhaps under the heaviest stalls. On three hosts shaped to 500 packets/s it lost 11,710 requests, against 7,364 without it and 8,639 before the rounds (one run each).

## Costs

- The cluster's packets more than double, and each costs CPU in a tunnel.
- The pacer reacts 20 to 40 ms later. Simulated, on the default chain with every node limited for 10 s:

| fault | goodput before | goodput | p99 before | p99 |
|---|--:|--:|--:|--:|
| 2,000 packets/s, queue of 2 s | 100% | 100% | 91 ms | 126 ms |
| 1,000, 25 ms | 100% | 100% | 330 ms | 348 ms |
| 1,000, 2 s | 100% | 100% | 399 ms | 573 ms |
| 500, 25 ms | 93% | 95% | | |
| 500, 2 s | 80% | 80% | | |
| 5% loss; 20% | 100%; 98.8% | 100%; 99.2% | 229; 1,057 ms | 231; 971 ms |

| in the kernel, for 12 s | lost requests before | now |
|---|--:|--:|
| 17 nodes at 13,500 requests/s, policed to half of their 3,600 packets/s a host | 974; 0 | 0; 0 |
| The slice with two loops, shaped to 500 packets/s (a third), with a queue of 2 s | 0 | 0 |
| The same, policed to 1,000 with a burst of 10 | 0 | **4,847** |
| The same, policed to 800; to 500 | 133,124; 140,648 | 115,349; 129,129 |

One further run of each version in the first row ended early, and its log was not kept. The last row collapses in both versions. Its MTU is 1,500, so a connection whose window has shrunk needs a packet for every
few replies, whatever its interval. That is my explanation, and it was not traced.

## What stands in the way

- **Stalls.** If each of two hosts is stalled for 20% of the time, only about 40% of the requests are hits that meet no stall. The median is then one that waits for a stall or is a miss. With the pacer's queue rule
  disabled it was still 12.1 and 13.6 ms, and with six samples instead of three 13.8, so the rule keeps three.
- **The slowest 1%** are among the 8% of reads that queue at the store, or wait for a stall. No write interval is a large part of them.
- The gateway's polls cost 0.5 ms. Twice as many would save half of that for 1,000 wake-ups/s on each loop, and a wake-up is where a virtual core loses time. This was not built.

The simulated nodes share one host, so they have no rounds, as real nodes on one machine have none.

Tests: `WriteBatcherTest`, `RoundRobinCallerTest`, `TcpInfoTest`, `WritePacerTest.stallOfAHostIsNeitherLossNorQueue`, `EventLoopsTest.loopsOfACellKeepTheirEdgeCachesWithinTheUnusedBudget`.

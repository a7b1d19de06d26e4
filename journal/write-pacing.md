# A connection paces its writes

## Problem

Once the network was full, goodput fell to nothing with controls on. [Polling on a schedule](event-loop-batching.md) gives each connection up to 500 to 1,500 writes a second, however full the network is.
TCP's congestion control limits the bytes in flight, and a chain's writes are far too small to meet that limit before a deep queue has formed.

## The cause

Three network namespaces ran the default chain of 0.4.0 at 45,000 requests/s, with controls on. Each host then sends about 18,000 packets/s. `benchmarks/packet-cost` limited every host in the kernel, on shared cores.

| limit on each host | goodput, 5 to 15 s into the fault |
|---|--:|
| 9,000 packets/s, queue of 1,000 | 92% to 100% |
| 4,500, policed without a queue | 81% to 98% |
| 4,500, queue of 10,000 | **0% to 12%** |

So the collapse needs a deep queue, not loss. The suspects had been pings, hedges, reconnects and false failure detection. The simulation, with the [fault](packet-faults.md) at 2,000 packets/s per node and a queue of 2 s, rules them out:

| without write pacing | goodput in the fault | attempts/s |
|---|--:|--:|
| Controls on | 27% | 161,000 |
| Without `failover`, so with no ping, hedge or failure detection | 16% | 141,000 |
| The same, and riders never retry | 17% | 45,000 |
| Controls off | 1%, and it stays collapsed | 152,000 |
| Controls on, with a queue of 25 ms | 100% | 46,000 |

First attempts alone fill the queue, and then every hop takes longer than the timeout allows. Shedding cannot help either: a write is one packet whether it carries one message or fifty, and a refusal needs a packet too.

## Roofline

With one write per interval `T`, a node with `n` busy connections sends `n / T` packets/s, at any request rate. A booking node of the default chain has 25. So 1,000 packets/s need 25 ms, and a read that crosses four such hops
waits about 50 ms. Above 40 ms the delayed acknowledgement leaves in a packet of its own, so the next gain needs 80 ms.

## Design

`WritePacer` keeps that interval for each RPC and HTTP/2 connection, from three numbers of `TCP_INFO` that it reads at most every 20 ms. It is part of the transport, so controls off have it too.

| decision | the alternative, and why not |
|---|---|
| One interval per connection | One per process learns faster. But the retransmissions toward a lost zone would slow the healthy connections |
| The remote end adopts each rise | Its writes cost the full host an acknowledgement at every second read, and it sees no loss, since acknowledgements are cumulative |
| An explicit interval | Nagle's algorithm also follows the round trip. But it meets the delayed acknowledgement, and with one packet in flight every loss takes 200 ms |
| At least 3.5 ms between hosts, under steady traffic | An interval that only reacts holds the network at its limit, with a queue or loss as its signal |
| Nothing on one host without a packet fault | Loopback retransmits only to a paused process. So runs on one machine, and all earlier simulations, keep their timing |

These alternatives were reasoned about, and not built.

The least interval and the two signals have [since changed](request-latency-between-hosts.md).

## Results

Simulated, the default chain with every node limited for 10 s, one run each. "Before" is the same transport with the interval held at zero.

| fault | goodput before | goodput | median before | median | p99 |
|---|--:|--:|--:|--:|--:|
| 2,000 packets/s, queue of 25 ms | 100% | 100% | 43 ms | 15 ms | 91 ms |
| 2,000, queue of 2 s | 27% | 100% | No answer | 13 ms | 90 ms |
| 1,000, 25 ms | 98.6% | 100% | 109 ms | 9 ms | 303 ms |
| 1,000, 2 s | 23% | 100% | No answer | 9 ms | 358 ms |
| 500, 25 ms | 38% | 93% | 1,499 ms | 317 ms | No answer |
| 500, 2 s | 11% | 80% | No answer | 22 ms | No answer |
| 1% random loss | 100% | 100% | 1.2 ms | 8 ms | 67 ms, before 124 |
| 5% | 100% | 100% | 3 ms | 27 ms | 224 ms, before 332 |
| 20% | 91% | 97% to 99% in three seeds | 414 ms | 129 to 242 ms | 1.0 to 1.2 s |

A chain that nothing was tuned on has 10 gateways, 11 booking nodes and a skew of 1.2. Its load triples under a limit of 1,500 packets/s with a queue of 1 s. It lost 96,564 requests before, and loses none.

**Cost.** Random loss is taken for congestion, and raises the median latency as above. A booking node also takes a paced cache node for a slow one, and uses the store's idle capacity.

### On real processes

Three namespaces on 12 cores at 45,000 requests/s, with the kernel's limits. Goodput is that of the progress rows 5 and 10 s into the fault.

| limit on each host | 0.4.0, controls on | now, controls on |
|---|--:|--:|
| 9,000 packets/s, queue of 10,000 | 60%, then 99.7% | 100% throughout, and with controls off too |
| 4,500, queue of 10,000 | 0%, 0% | 100% throughout, in two runs |
| 4,500, policed | 81%, 87% (shared cores) | 99.9%, 99.5% |

A healthy host now sends 10,300 packets/s, so 4,500 is less than half of that too. With controls off, the one run at that limit ended early, and its log was not kept.
The `packet_limit` fault on real processes, at 1,000 packets/s with a queue of 2 s and a scale of 0.3, left a goodput of 99.9%. Simulated it leaves 100%.

The least interval between hosts was measured alone, in three alternating pairs of healthy runs. The host was busy, most of all in the first two.

| least interval | packets per request between hosts | median | p99 | CPU per request, with generators |
|---|--:|--:|--:|--:|
| None | 0.97, 0.95, 1.04 | 6.6, 6.2, 4.0 ms | 91, 82, 62 ms | 179, 195, 173 µs |
| 3.5 ms | 0.67, 0.67, 0.67 | 5.7, 5.9, 5.9 ms | 39, 44, 54 ms | 162, 160, 164 µs |

So it costs about 2 ms of median latency when CPU suffices, and none when it is short. On [real machines](national-release-on-real-machines.md), `national-release` takes 0.10 packets per request.

## What each parameter gains

Requests lost at 500 packets/s per node, which is beyond the roofline of a 32 ms interval. These runs preceded the rule about three packets in flight.

| variant | queue of 25 ms | queue of 2 s | 20% random loss |
|---|--:|--:|--:|
| A half-life of 1 s, at most 32 ms | 23,250 | 117,252 | |
| A half-life of 2 s | 20,996 | 117,455 | |
| A half-life of 0.5 s | 20,214 | 117,547 | 1,092 |
| 1 s, at most 100 ms | 6,945 | 64,377 | |
| 0.5 s, at most 100 ms | 8,332 | | 4,641 |
| 1 s, at most 100 ms, and the whole round trip instead of half | 6,042 | 50,146 | |

The half-life hardly matters, so it is short, and latency returns within 3 s. The final rule lets a queue raise the interval to 100 ms, and loss only to 32 ms, since random loss gains nothing from more.
It loses 32,016 and 90,277 here. The last column is weak evidence: one stalled connection to the riders loses 11,000 requests a second, and the final rule lost 3,590 to 9,262 in three seeds, where the third row lost 849 to 2,012.

## What went wrong

- **The round trip of `TCP_INFO` includes delayed acknowledgements.** The first version followed it always, and healthy connections between hosts announced intervals from the start. It now counts only with three packets in flight.
- **The announcement closed its HTTP/2 connection.** The frame type `0xf7` was sign-extended into the length. The simulation encodes no frames, so only real runs showed it, as goodput of 78% where the simulation had 100%. `WriteIntervalTest` sends the frame both ways.

## Not tried

- `TCP_RTO_MIN_US`, in Linux 6.15, would shorten the 200 ms after a lost retransmission.
- Past the roofline, only fewer connections help. A caller could then use fewer of its peers.

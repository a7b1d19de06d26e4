# Cells: a node's peers do not grow with the chain

## Problem

On 36 machines, 228 nodes answered 7% of 560,000 requests/s, while 57 nodes answered 98% of 800,000. Every generator talked to every gateway, every gateway
to every booking node, and every booking node to every shard. Few messages shared a packet, and the hosts' tunnels filled. Four relays fed all other nodes, and one
gateway surveyed them all.

## Roofline

A connection with steady traffic sends one packet each way per write interval, whatever it carries. With the paced interval of 3.5 ms, which the 2 ms polls round up to 4 ms, that is
500 packets/s. So 0.3 packets per request at 1.65 million requests/s allow **990 busy connections in the whole chain**.

| busy connections of 72/72/48/12 shards and 33 generators | all to all | cells of 6 | cells of 3 |
|---|--:|--:|--:|
| Generator to gateway | 2,376 | 264 | 168 |
| Gateway to booking node | 5,184 | 432 | 216 |
| Booking node to cache node | 96 | 96 | 96 |
| Booking node to leader | 864 | 72 | 72 |
| Leader to follower | 24 | 24 | 24 |
| Packets per request, if all are busy | 2.6 | 0.27 | 0.17 |

Batching alone would need an interval of 35 ms on each hop, which the 50 ms of `shed_latency` rule out. The first hop alone is over the budget.

## Options

Only the last was built. The table above and the arguments below rule the others out.

| option | why not |
|---|---|
| Each gateway uses a subset of the booking nodes, preferably in its zone | It leaves the first hop. A key then has one home in each subset, so 12 subsets send 12 queries for one miss, and the near caches hold the same keys 12 times. The fan-out only moves to the cache tier |
| A subset, and then a second hop to the key's home | The same first hop, and a further hop for each miss of the edge cache |
| Generators own riders instead of keys | The checker compares the times of one key on one clock |
| Each generator uses some gateways | Generators own keys, so this is routing by key, but hidden, and different for each generator count |
| Lazy connections, and pings only with traffic | Every connection has traffic |
| A sliding window of gateways for each key, like Finagle's aperture | Gateways would disagree on the substitute for a failed booking node, and a generator would need half as many connections again |
| **Cells: riders pick a gateway by key, as a property of the topology** | |

Routing by key is what a load balancer that hashes the URL does. A rider needs only its key and the published ranges, so riders still share no state.

## Design

| choice | why |
|---|---|
| A cell is the hash range of six or more booking nodes, and has six or more gateways | Two in each of three zones. With one zone lost, a rider's third gateway always works. Cells of three halve the gateways of a hot key |
| Nodes keep their even ranges, and one on a boundary serves two cells | No count has to divide, and no node is idle or doubly loaded |
| The boundaries follow the initial topology, not the membership | Scaling the booking tier would otherwise shift every gateway's keys, and empty the edge caches when the tier is busiest |
| One hash picks the cell, the nodes and the shard (`contiguous`) | A booking node needs one or two shards. `aligned` would give 16 cache nodes on 5 shards loads of 3 to 4 |
| An edge cache is divided by the cell count | It sees fewer keys, and its old size would be a gain of the routing. The store is 79.9% and 80.2% busy with one cell and with four. Booking nodes get 42% and 36% of the requests, probably because 6 gateways refresh a key instead of 24 |
| Each cell has four relays, and a node follows only its cells' shards | An entry of another shard is served only for its own age, as without a feed |
| The survey is a tree with four children | Sampling one cell would miss the busiest node |
| A generator gets the keys of a group in one cell, draws the whole group, and drops the rest | The arrivals are the same for any cell and generator count. Exact sampling would need a table of all keys for each change of the mix |
| A rider's fourth gateway, and its retry after a local shed, are in an adjacent cell | Any cell would connect everything to everything in an overload of all gateways |

A chain with under 12 gateways or booking nodes is one cell. Its draws are unchanged: 112 stored incidents gave the same results to the request.

## Results

### 228 nodes against 43, at 45,000 requests/s

**The target of twice the packets and CPU was missed.** These are `steady` with controls on, on a quiet machine of 32 EPYC vCPUs, from 5 to 15 s. The two chains alternated three times, and the single cell ran once. Packets are those of the
loopback interface, which only riders use, since nodes on one host talk over Unix sockets.

| | packets per request | CPU per request | sockets |
|---|--:|--:|--:|
| 43 nodes | 0.48 | 81 to 84 µs | 1,063 to 1,077 |
| 228 nodes, one cell | 1.55 | 496 µs | 19,749 |
| 228 nodes, 12 cells | 1.27 to 1.28 | 448 to 453 µs | 3,659 to 3,691 |

Cells cut the sockets to 16 per node, against 25 in the default chain. But at this rate a gateway gets 625 requests/s, too few to batch on even one connection, so nearly every message still wakes a process.

On 12 cores the same pair gave 257 and 107 µs, and 0.78 and 0.43 packets, which I first took for nearly the target. The large chain had saturated those cores, and waiting for a core batches messages. For the same reason a poll period of 4 ms
showed no gain there (248 µs). That run does show that the chain can serve this load for half the CPU. The next thing to try is a period of 8 to 10 ms for sparse nodes, on a machine with spare cores.

### At 1.65 million requests/s

A connection's packets depend only on its own traffic, so two cells at 275,000 requests/s stand for twelve at 1.65 million. These are single runs of `benchmarks/packet-cost` with three hosts on 12 cores, and count loopback packets too.

| 12/12/8/2 shards | packets per request | between the three hosts |
|---|--:|--:|
| Two cells, controls on | No figure: a generator fell behind on the busy machine | |
| Two cells, controls off | 0.52 | 0.30 |
| Four cells, controls on | 0.27 | 0.15 |

Only connections between hosts are paced. On 36 hosts nearly all are, which gives 1.5 times the last column: 0.45 and 0.23. So cells of six with controls on remain an estimate, between the roofline's 0.27 and 0.45.

### A thousand nodes

A third of 93/186/373/116 shards took 10.5 cores at 15,000 requests/s, and 9.6 at 6,000. I had expected the cost to follow the rate. But an idle replica wakes 130 times a second and takes 0.027 cores, and an idle booking node
probes its eight shards, so the whole chain takes about 16 cores without any load. A request then wakes five processes, none of which has enough traffic to batch. So `thousand-nodes` runs at 9,000 requests/s.
Its shards serve 43 queries/s each. A tenfold slowdown of such shards broke `shed_latency` in the simulation, and a fivefold one no longer overloads them, so its trigger cuts the cache tier off.

| two runs on 32 quiet vCPUs | controls off | controls on |
|---|--:|--:|
| Verdict | collapsed | recovered |
| Lost requests: as shipped; seed 2 with a 15 s recovery window | 685,471; 277,561 | 64; 8 |
| Late failures | 2,681,892; 1,051,410 | **358; 19** |
| Cores of the nodes before the trigger | 21 | 23 |

So `shed_latency` fails with controls on, and the command exits 1. A simulated third of the chain loses nothing. The cause was not traced. My guess is that the probes of 373 silent nodes use up the remaining cores; a `flush` would need none.

An eighth of that chain on four cores, which it keeps as busy, had no late failure in one run on real processes. It does not support the guess. The nodes took 2.8 cores before the fault and 2.8 to 3.2 during it.
The peak of 3.6 came in the second after the partition ended, when the cache nodes went from 0.4 to 1.0 cores, and the p99 latency was 225 ms. So their reconnection is the next suspect. On three cores that chain was still preloading 200 s after the start.

### What faults cost

Simulated, 24/24/12/4 shards at 11,250 requests/s, controls on, seed 1. Faults last 5 to 8 s. Lost requests:

| fault | one cell | four cells |
|---|--:|--:|
| A zone is cut off; paused; killed | 11; 0; 0 | 9; 0; 0 |
| A zone is paused, and riders are uncooperative | 26,445 | 26,627 |
| Six consecutive gateways, a whole cell, are paused | 1,469 | 96 |
| The same are restarted, or six booking nodes are paused or restarted | 0 | 0 |
| Three consecutive cache nodes are restarted | 0 | **506** |
| Every cache is flushed | 26,451 | 26,495 |
| One key has 45% of the reads, with the booking tier or the gateways about 60% busy | 0 | 0 |
| A drain in each tier; each tier grows or shrinks by a quarter or more | 0 | 0 |

Three cache nodes are all of one shard's, which refills them alone. The 96 are all bookings. Each came as a marked fourth attempt, and I suppose that the cell's booking nodes had earned no retry credit; it was not traced.

80 stored incidents with 12 gateways and 12 booking nodes lose 3,279 requests each with one cell, and 3,426 with two (95% interval of the change: -148 to +624). 400 seeds of random faults, drains and resizes on two cells kept
the safety promises.

## What failed

- **The warm-up connected everything to everything.** The first real run of 228 nodes had 14,972 sockets. A rider was routed by its real key but sent a shadow key, which hashes to any cell. The shadow key now lies in the same cell.
- **A hot key overloaded its cell.** With `gateway.capacity`, it lost 9,778 of 56,000 requests while the other cells had room. Only a shed for lack of CPU was marked `local`, so riders gave up. With several cells, a shed for lack of workers is now
  marked too, and nothing is lost. The same mark with one cell raised the mean loss of 80 stored incidents from 5,324 to 5,598, nearly all of it in one, so one cell keeps the plain shed.
- **A rolling deploy would have undone the cells.** A drain spread a node's keys over its whole tier, and the pings that this started never ended. Six neighbours now take the keys, and a node pings only within its current cells.
- **Zones got 3, 2 and 1 of a cell's booking nodes,** since each avoids the zone of its cache node. The placement now looks ahead to the zones that the cell's later nodes must avoid.

## Left

- The keys' skew now reaches the gateways: their loads are within 9% of the mean, and were within 3%.
- A key can use the gateways of three cells. More of a large chain's capacity for one key would need a reply that says that the key is hot.
- A resize moves the fewest keys, so it cuts slices from every cell. After a tier shrinks, the nodes that call the former nodes' range have peers everywhere. Contiguous ranges would move about half of all keys.
- Connections that a failover opened stay open, although silent.
- The nodes of a cell are spread over all hosts. Three hosts per cell would keep a third of the packets off the network, but one host would be a third of a cell.

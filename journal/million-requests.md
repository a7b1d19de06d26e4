# A million requests/s on one machine

**Not reached.** With controls on the chain carries the rate. With controls off, a generator falls behind in the collapse, and the run is invalid.

## The scenario

`cache-restart` at scale 22.25, with 8 gateways, 8 booking nodes, 8 cache nodes and 3 shards. The pools and the cache keep the totals of the scaled default. The hit ratio is 92%, and the store is 80% busy.

| choice | why |
|---|---|
| 3 shards | A shard has a [fixed cost](store-at-a-million-requests.md) of a quarter of a core |
| 8 gateways, not 10 | A collapsed gateway uses its whole core, so their number bounds their CPU. Healthy, they are under half busy. One short run with each: valid with 8, and invalid with 10, on a host with busy neighbours |

`ResourceEstimate` charges 20 µs and 15 kB for each request/s above 45,000, fitted to these runs. The command warns that it may need 38 cores.

## Results

`./marisol run million-requests` at 07641203, three runs on 32 EPYC vCPUs. 0.4.0 was not run, since it is invalid from 450,000/s on.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| Time that the vCPUs waited for their host | 372 s | 22 s | 279 s |
| Off: verdict | invalid | invalid | invalid |
| Off: longest lag of a generator, against a limit of 250 ms | 8,072 ms | 486 ms | 573 ms |
| Off: nodes' memory at 93 s | 30 GiB | 28 GiB | 29 GiB |
| On: verdict | recovered | recovered | recovered |
| On: lost requests, none of them bookings | 628 | 97,930 | 0 |
| On: nodes' CPU per request; slowest 1%, before the trigger | 8.0 µs; 25.0 ms | 6.7 µs; 23.4 ms | 7.5 µs; 24.2 ms |

With the fault at 10 s and 31 s measured, on a host that was quiet, controls off had been valid in two runs of two. I took that for the cure, but its lags were 160 ms, which left little margin.

Cores of run 2 with controls off, over the measured period:

| tier | Java code | kernel | waiting for a core | JIT | collector |
|---|--:|--:|--:|--:|--:|
| 21 generators | 4.56 | 0.80 | 2.11 | 0.36 | 1.21 |
| Gateways | 5.97 | 0.44 | 0.15 | 0.14 | 0.41 |
| Booking | 2.55 | 0.30 | 0.44 | 0.23 | 1.42 |
| Cache | 0.62 | 0.12 | 0.57 | 0.04 | 0.01 |
| Store | 1.24 | 0.42 | 1.47 | 0.17 | 0.14 |

The collapsed gateways are saturated, and read 1.3 to 1.8 million of the riders' 4 million attempts/s. The others time out behind full sockets. So these figures understate the cost of the whole load.

With controls on and no fault, one run each: at 1,600,000/s the first seconds lost 204,466 requests, and from 9 s on goodput was 100% with a p99 of 28 ms. At 2,000,000/s, on an earlier build, 5% were lost.

## What to try next

- **The lag peaks 5 to 6 s after the fault** in the two milder runs, when the cache node's new JVM starts and every process compiles its collapse. Generators then wait for a core. Give them a higher priority than the nodes.
- The warm-up never fills a socket, so a generator first loads Netty's code for that in the collapse.
- **The first second with controls on** lost requests in run 2, as at 1,600,000/s. The warm-up expires no entry and uses no preloaded one, which is the likely cause. It was not traced.
- The nodes' memory has not been shown to level off. In an earlier run the growth was not in the heaps of gateways or booking nodes.

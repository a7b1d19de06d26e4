# A request that waits costs more

## Problem

On the chain of [cpu-margin.md](cpu-margin.md#against-real-processes), `sweep` gave a safe load of 6,600 requests/s, and real processes collapsed there. Their backlogged booking nodes
used about 19 µs per attempt, and the model charged 13.2. No calibration workload had a backlog.

All real figures below are single runs with controls off, on a virtual AMD EPYC whose other cores were busy. They predate the flat, reused state of waiting requests.

## The cause

`perf` on a collapsed booking node put 27% of its CPU in the collector's thread. To separate the backlog from saturation, one run kept a node at a constant load and delayed the cache's replies in steps.
Each cell is the CPU per request above that without a delay, in the same run:

| node | young generation | about 1,000 open requests | 5,000 to 6,000 | 24,000 to 30,000 |
|---|--:|--:|--:|--:|
| Booking, C1 | 4 MiB | 4.3 µs | 6.8 | 7.0 |
| Gateway, C1 | 4 MiB | 2.8 | 5.0 | 4.6 |
| Booking, C2 | 16 MiB | 2.2 | 7.5 | 9.5 |
| Gateway, C2 | 192 MiB | 0 | 0.4 | 4.6 |

So the cost rises with the open requests and then levels off, at a number that follows the size of the young generation. The compiler does not lower it.

## Options

| option | outcome |
|---|---|
| Raise the margin from 25% to the worst error seen, about 75% | Not built. It would repeat every run above 50% utilization, and make healthy chains `marginal`, although their costs are right |
| Add 5.8 µs to every answer | Tried earlier. It fits this chain only, and overstates a healthy node by 40% |
| Bound the simulated socket buffers | Not built. The backlog of this collapse is in the pool's queue, and a real sender keeps what its socket does not take |
| Count the open requests of a node | Not built. A request that gets no reply, such as one on an abandoned connection, would count for ever |
| Wrap each `Responder` to note when its request came | Not built. It adds an object to each of the millions of waiting requests |
| **Divide a loop's requests into generations, and charge one that is open when its generation ends** | Chosen. Call ids ascend, so it needs two numbers per connection. The share that pays rises linearly and levels off, as measured |

The cost was set to 6.7 µs from the first row of the table, and so not from the chain that showed the error. On that chain at 8,500 requests/s, a booking node then served 42,700 attempts/s
at 21.0 µs. Real ones served 44,200 to 45,000 at 19.7 µs, and 32,300 to 34,400 at 25 to 26 µs while the host was busiest, which the margin covers. Before, the model gave 55,800 at 14.2 µs.

## Two wrong guesses

- Every generation first had 2,000 requests. `gateway-cpu` with controls on then stayed degraded. Measuring the C2 nodes showed that its gateway's 192 MiB hold far more, so a generation now has 350 requests per MiB.
- Reads that a gateway refuses from prebuilt frames counted towards a generation, although they allocate nothing. They no longer do.

## Safe loads against real processes

Chains B and C were written after the rule, and nothing was fitted to them. B has one gateway and one booking node, a pool of 256 and a paused cache. C has two booking nodes of 0.5 cores, which are paused.
Sweeps ran at a tenth or a fifth of the size, with one seed.

| chain | safe load before | real processes | safe load now | real processes |
|---|--:|---|--:|---|
| A, of the problem | 6,550 | At 6,600: collapsed once, and recovered once after 6 s | 4,930 | Recovered at 4,930 and 5,500 |
| B | 2,870 | Collapsed at 2,870 | 2,440 | Recovered at 2,540 |
| C | 3,600 | Collapsed at 3,000, and recovered at 3,600 | 2,360 | Recovered at 2,360 |

The old safe load was too high on all three. The price is a safe load up to a third below a load that real processes survive in a good minute.

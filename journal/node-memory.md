# The memory of long-lived nodes

**Problem.** In a 20-minute soak, cache and booking nodes grew by up to 0.9 MiB a minute. Their old generation is sized so that a run
never collects it, so a leak and promoted garbage looked the same.

All runs are `random-faults --controls on --scale 0.2` with 1 gateway, 2 booking nodes, 3 caches and 1 shard, on two cores of a shared
AMD EPYC host with JDK 25. The faults are pauses, flushes, partitions, delays and slowdowns, so every process lives for the whole run.

## No leak

Class histograms after a full collection, about 0.5, 2.5, 5.5 and 8.5 minutes into one run, in MiB:

| node | live set | what grew, and its bound |
|---|---|---|
| gateway-0 | 5.4, 5.4, 5.4, 5.4 | Nothing |
| cache-1 | 6.1, 6.2, 6.2, 7.2 | One bitmap for each row, in place of the preload's shared one; the relay's ring of 65,536 sales |
| booking-0 | 6.5, 6.8, 7.1, 7.3 | The same, and the fallback cache, up to its capacity |
| store-0-0 | 6.7, 8.2, 9.4, 10.7 | Bookings, which it must keep |

The rest was garbage that had been promoted: each sale replaced a row's immutable bitmap, and each eviction or flush dropped rows.

## Choice

A row now owns its bitmap and updates it in place, a read copies it, and a table reuses its rows. A simulated `cache-restart` has an
identical history, and took 38.3 s of CPU against 39.1. The copy is about 1% of a booking node's samples. Updating in place and reuse were not measured apart.

A small old generation was rejected unbuilt: its full collection would come when most is promoted, in an overload, and count against the
50 ms of a refusal. G1 had failed in [jvm-options.md](jvm-options.md).

The old generation in MiB, one run each. The first 58 faults are the same:

| node | before: minute 0, 4, 8, 12 | after: minute 0, 4, 8, 12, 16, 20 |
|---|---|---|
| cache-0 | 8.0, 9.2, 14.0, 15.2 | 7.5, 7.6, 7.6, 7.6, 7.6, 7.6 |
| cache-1, a relay | 8.0, 9.0, 11.6, 12.5 | 7.5, 8.2, 8.6, 9.1, 9.1, 9.1 |
| booking-0 | 8.7, 10.9, 12.3, 14.3 | 8.6, 9.9, 10.6, 11.6, 11.9, 12.0 |
| booking-1 | 8.7, 11.3, 12.9, 14.6 | 8.6, 10.3, 10.9, 11.5, 11.8, 11.9 |

The 20-minute run was valid, kept every promise, and lost 42 of 10.8 million requests. A relay's ring is full after 12 minutes. From then on,
resident memory rose by at most 0.1 MiB in a cache, 0.2 in the gateway and 0.5 in booking-1. booking-0 took one step of 2.8 MiB, nearly all outside
the old generation; it was not traced. The runner rose by 12 MiB to 632, and the generator by 6. Replicas grow by 0.7 MiB a minute at 90 bookings/s, and
their old generation is still not collected.

## With restarts and surges

Another 20 minutes, at 2,700 requests/s on 8 nodes and two cores, had a fault every 20 s: restarts of a cache, a booking node and a replica, pauses of the leader, and surges of 2 and 3 times.
It lost none of 3.5 million requests. The JVMs' native memory tracking was on.

| process | resident MiB at about minute 5, 10, 15, 20 | committed memory that grew by over 0.3 MiB |
|---|---|---|
| gateway-0 | 74.7, 75.4, 75.7, 76.0 | Compiled code, 0.6 |
| booking-0 | 72.7, 73.5, 74.1, 74.7 | Compiled code, 0.5 |
| cache-0 | 68.5, 69.0, 69.3, 69.7 | Compiled code, 0.4 |
| store-0-1 | 93.1, 94.6, 96.6, 97.5 | Compiled code, 0.6; direct buffers and other, 0.8 |
| generator | 766.0, 766.7, 767.0, 767.2 | The collector's tables, 0.8 |
| runner | 413, 589, 615, 623 | Compiled code, 0.7 |

The step in booking-0 did not recur. The runner's committed heap stayed at 2,016 MiB, so its growth is the first use of those pages, and it slows. Its live set was not measured.

# The store at a million requests/s

## Problem

At 270,000 requests/s the store was the dearest tier, 7.6 µs per rider request, although it sees a tenth of them. The goal was 2 µs at 1,000,000.

## Method

One shard of three processes, on three cores of a shared 32-core AMD EPYC virtual machine with ext4. A driver on 12 connections sent it a fifth of the chain's queries: at 1,000,000 requests/s,
16,000 reads and 2,000 bookings a second. CPU is that of all threads but the compilers', over 8 s after 15 to 20 s of warm-up, divided by a fifth of the rider rate.

## Roofline

| operation, in C | CPU |
|---|--:|
| A wake-up from sleep | 27 to 37 µs |
| The same with a 400-byte append and `fdatasync` | 159 to 236 µs |
| With an overwrite of allocated blocks | 125 to 155 µs |
| With `O_DIRECT` and `O_DSYNC` | 140 to 154 µs |

A commit needs two syncs and three more wake-ups, about 0.5 ms whatever its size. A leader polls 500 times a second, with a read and a write for each connection, about 150 µs. A query needs about 2 µs.
With a commit at each poll, that is 250 + 75 + 36 = 360 ms/s, or 1.8 µs per rider request. With one every 8 ms it is 0.9 µs. **Most of the cost is per shard and not per request**, so fewer shards are cheaper.

## Changes

| version | leader's replication loop | follower's | standby's | leader's query loop | µs per request | booking p50, p99 |
|---|--:|--:|--:|--:|--:|--:|
| Before, two runs | 231, 209 ms/s | 195, 187 | 51, 44 | 193, 177 | 3.68, 3.26 | 10.0 ms; 16.0, 14.1 |
| Batches 8 ms apart, and one write of `bookings.log` per batch, two runs | 97, 97 | 74, 83 | 36, 38 | 193, 193 | 2.25, 2.36 | 14.0 ms; 22.0, 28.8 |

Reads stay at 8.0 ms. The replication loops wake 650 times a second where they woke 3,700. Only the standby shows the single write by itself, since its entries came in batches before.

With a third of the chain's queries, as on three shards, the old version took 3.12 µs and the new one 1.85 and 2.25. The host was busier in those runs, and the new version also had other changes to the event loop.
Its read p99 was 46 and 29 ms against 17, its booking p99 60 and 50 ms against 26, and 208 and 274 of 180,000 queries failed against 60. That difference was not traced.

The batch is collected on the query loop, which polls anyway. [An earlier version](store-replication-cost.md) held every booking for 20 ms, which limited a sequential client and lost requests on slow disks.
This one waits only above 700 bookings/s, with syncs under 8 ms and 128 ms of the deadline left, and a batch of 64 leaves at once. Below that rate, four simulations were bit-identical.

## The queue of a collapse

A queued read was nine objects of 256 bytes in all. With 96,000 arrivals a second and a million queued, the collector took 113 ms/s, and a full collection 487 ms, which is longer than an election timeout.
`JobQueue` keeps such a read as ten numbers in a reused chunk. Its admission ticket is still two objects.
In one pair of runs, the collector fell from 105 to 46 ms/s, and the longest young pause from 130 to 37 ms.

## Not done

| option | why not |
|---|---|
| Overwrite allocated blocks | It saves a quarter of a sync, and a tail of zeros would no longer tell a torn write from a lost sector |
| Only the C1 compiler | 3.18 µs. C2 takes another 0.5 to 1.1 µs between seconds 20 and 48, so it pays only in longer runs |
| Poll every 4 ms | It would save about 0.3 µs, add 2 ms to every miss, and change every simulation |

The rest of the profile is flat. Its largest parts are the scheduler, the disk's doorbell (3%) and clock reads (5%).

# The CPU cost of replication

## Problem

At 740 reads/s and 90 bookings/s, each of a shard's three replication threads used 0.12 cores, against a goal of 0.1 for
the whole shard. Without bookings each used 0.055, most of it in the kernel. On this virtual machine a bare wake-up from
sleep costs 60 µs of CPU, and one with an append and `fdatasync` 270 µs. Overwriting preallocated space cost the same.
So the cost is in the number of messages and syncs, not in the work that they carry.

## Options

Replication frames per second for one shard, and the time of a read inside the leader, simulated at that load:

| followers sent to at once | a ReadIndex round starts | least interval | frames/s | read mean | read p99 |
|---|---|---|---|---|---|
| all | when a read arrives | 3 ms | 1,615 | 6.93 ms | 16.1 ms |
| all | when a read arrives | 7 ms | 929 | 7.18 ms | 16.1 ms |
| a majority | when a read arrives | 3 ms | 856 | 6.93 ms | 16.1 ms |
| a majority | when a read arrives | 7 ms | 503 | 7.19 ms | 16.1 ms |
| **a majority** | **when a served read lacks one** | **3 ms** | **514** | **6.97 ms** | **16.2 ms** |
| a majority | when a served read lacks one | 7 ms | 472 | 7.19 ms | 16.2 ms |
| a majority | when a served read lacks one | 10 ms | 413 | 7.82 ms | 16.1 ms |

Starting a round on arrival looked necessary, to hide it behind the service time. It is not: the one read that waits pays a
round trip, and every read behind it pays nothing. Rounds also get rarer as the queue grows.

On real processes the standby's thread fell from 0.12 to 0.026 cores. The other two read 0.07 to 0.08, but the machine
was shared and the load differed between runs. The goal is still missed. Two syncs per booking alone cost about 0.04 cores.
Holding bookings for 20 ms would halve that, and was not tried because every booking would pay for it.

MicroRaft's separate message for each new commit index is never sent; the next append carries the index.

## Rounds on the query loops, and batches of bookings

A ReadIndex round woke the leader's replication loop twice. Rounds now run only between the query loops, of which the leader's polls anyway.
One shard with 9,000 requests/s on real processes, one run each on a shared host, summed over its three replicas:

| version | wake-ups/s | CPU, ms/s |
|---|---|---|
| 0.2.0 | 1,993 | 175 (325 when the host was busier) |
| Rounds on the query loops, with the other changes of 0.3.0 | 1,664 | 188 |

So it saves a sixth of the wake-ups and no CPU that these runs can show. It stays because it leaves one kind of round instead of two.
The first version had a fault: heartbeats no longer confirmed a lost round, so admission shed every later read, in 8 of 500 `TRANSFER` seeds.
The newest round is now repeated.

The commit "Commit bookings in batches 20 ms apart" holds the other option, which the next commit takes back. It limits a sequential
client to 50 bookings/s, and lost 50 requests on uniformly slow disks where single commits lose none. Used only while the leader's loop lags, together with
rarer rounds, it raised the loss of 119 CPU-limited incidents from 151,873 to 165,760. Its CPU at this load was not measured.
The largest cost left is the leader's 500 polls a second, a third of the shard's CPU.

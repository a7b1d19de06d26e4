# What runs on real machines found

The simulation and one-machine runs had passed. About 400 runs on hosts with 8 shared cores each then showed these faults.
Those in the controls are in failover.md and admission.md.

| fault | cause | fix |
|---|---|---|
| `marisol up` refused its directory after a power loss | The layout file was renamed into place but never synced, and came back empty | Sync before the rename. The repeated test read back all 3,518 bookings |
| A run ended at start-up with a host "silent for 30 s" that had just joined | The wait for a late host was judged by the shorter timeout once it had joined | Each wait keeps its own timeout |
| Ten minutes of booking overload had no verdict | Reading back 7 million bookings exceeded a fixed timeout | The timeout grows with the measured period |
| Late sheds when all caches restart: 60, then 4, in single runs | Sixteen starting JVMs took the hosts' cores | They start a few at a time. One of five seeds still had 4 |
| Memory grew by 70 MiB a minute over 20 minutes | Each fill replaced an entry that had reached the old generation | Entries are updated in place: 30 MiB a minute. Stored bookings explain about half of that; the rest was not traced |

## 450,000 requests/s on 12 hosts

The first topology assumed that more nodes would help. They made it worse, since each connection carries smaller
batches and the hosts' network costs CPU per packet. One run each.

| gateways, booking nodes, caches, shards | CPU per request | controls on | controls off |
|---|---|---|---|
| 20, 40, 40, 10 | 50 µs | 109,137 lost, 101,319 late failures | Invalid: it collapsed before the trigger |
| 12, 12, 12, 4 | 26 µs | 14,997 lost, 15 late failures | Collapsed |

## A longer queue for bookings

In `bookings-overload` a static bulkhead loses 3.6% less than `admission`: sized in requests, its queue lasts five times
as long during the slowdown. `admission` could copy that by remembering the fastest service time. It would then have a
baseline that can drift, and no margin for a second slowdown, so this was not built.

## A partition outlived itself

Behind a real partition of 120 s, goodput stayed at 0 for another 94 s, which breaks the recovery promise. After one of 15 s
it took 12.5 s. TCP doubles its retransmission timeout, and nothing closed a silent connection. The `partition` fault drops
frames above TCP, so no scenario showed it; the [audit](audit.md) did.

`TCP_USER_TIMEOUT` was not used. It also ends a connection to a paused process once its receive buffer is full, which would
turn a `pause` into a disconnect. `TCP_RTO_MAX_MS` needs Linux 6.15. Instead a connection that writes reads `TCP_INFO` twice a
second, and is reset after three retransmissions or window probes with no acknowledgement. Goodput then returned 0.5 s after
partitions of 15 s and 73 s. `PartitionIT` covers it in two network namespaces.

A pause could outlive itself too. In one of two `machine-loss` runs with uncooperative riders, the resumed gateway got nothing for 5.5 s, and 86,037 requests were lost instead of 51,845. Its kernel had dropped a
segment for lack of buffer space, and the generator's connection was backing off. Such a connection is now reset once the other end sends data again.
With one of two gateways paused for 10 s, two of four runs had lost over 61,000 requests and were judged `degraded`. Four of four then recovered, with 35,617 to 35,910.
The reset [failed the attempts since the resumption](reset-after-a-long-pause.md): 224 and 435 late failures in two runs. Checking every millisecond gave 158 to 288, and was not kept.
`SocketsTest` covers the reset.

## Incidents on virtual hosts, on builds before 0.5.0

Runs with `--controls on` and a 2 or 3 s recovery window, on virtual hosts with 8 shared cores of varying speed and a tunnelled network. Four or six
hosts carry 45,000 requests/s. Seventeen carry 450,000, with 17 nodes a tier and five shards. The safety promises always held, and every valid run recovered.

| incident | requests lost in each run | other results |
|---|---|---|
| One of four hosts loses power for 20 s | 143, 4, 1 with its disks; 5, 0, 3 empty | It held two leaders |
| One of three zones is cut off for 30 s | 0, 0, 0 | |
| One of four hosts is capped at 10 Mbit/s for 10 s | 474, 384, 595 | 0 to 2 elections; `shed_latency` fails |
| 16 busy loops run on one of 17 hosts for 10 s | 0, 0, 0 | `shed_latency` fails in one |
| The same on 11 hosts | 950,907; `invalid` twice | `shed_latency` fails: 473,178 late failures. Generators on the other six can fall behind |
| One shard is cut off for 10 s, on 17 hosts | 670,079; 669,835; 666,501 | All of that shard; `shed_latency` fails |

# Several event loops in a gateway

## Problem

A gateway had one event loop, and so one core. An HTTP/1.1 gateway cannot refuse for less than it answers, so a surge past that core ended in connection errors.
Those were 64% of all late failures in random incidents, on machines that had cores to spare.

## Options

| design | for | against |
|---|---|---|
| One loop for the services, and others for sockets, as in Redis 6 | One edge cache, one pool, no further connections to the booking tier | Every request crosses two threads, and the service loop limits h2c. Not built |
| **Each loop runs the whole gateway on its own connections** | No request crosses a thread, and the simulation needs only a port for each loop | Each loop has its own wake-ups, feed polls and connections, and a part of the edge cache |

`LoopGroup` gives commands to every loop, and merges their metrics and load reports. The busiest loop sets the reported capacity.
The loops share one object, `FailureHistory`, so that a booking's late repeat counts as a new request on any of them. Each has its own retry budget, which is a ratio of its own requests.

**Spreading connections.** Each loop listens with `SO_REUSEPORT`, so each has its own accept queue and can stop listening alone. The kernel's hash puts two of four h2c connections on one of four loops
in 91% of cases, so `ConnectionBalancer` hands a connection to the loop with the fewest. The first plan was to decide at the first bytes, when the protocol is known. Netty binds a channel to its loop's receive buffer
at the first read, so it is decided at the accept.

## How many

Simulated stored incidents with the costs of 0.4.0 and no edge cache, one run each. The first column is the recorded result of 0.4.0. Each cell has the avoidable loss and the late failures.

| incident | gateways | 1 loop | 2 loops | 4 loops |
|---|---|--:|--:|--:|
| 8100253 | HTTP/1.1, 22,500/s each | 112,037; 1,660,444 | 0; 0 | 0; 0 |
| 8100152 | HTTP/1.1, 15,000/s | 166,653; 874,414 | 14,609; 223,526 | 2; 0 |
| 8100017 | HTTP/1.1, 12,000/s | 106,852; 296,159 | 10,342; 21,031 | 0; 0 |
| 8100157 | HTTP/1.1, 8,700/s | 21,330; 101,199 | 8,772; 3 | 8,986; 0 |
| 8100249 | HTTP/1.1, 2,900/s | 12,022; 6,372 | 14,783; 7,428 | 22,483; 11,637 |
| 8100002 | HTTP/1.1, 6,000/s, 0.56 cores | 150; 840 | 1,212; 7,701 | 10,133; 47,673 |
| 8100243 | HTTP/1.1, 3,700/s, 0.39 cores | 5,672; 38,470 | 11,446; 63,940 | 12,586; 70,079 |
| 8100094 | h2c, 11,000/s, 0.67 cores | 105,582; 140,418 | 104,790; 127,803 | 108,099; 117,722 |
| Those and 11 others that had late failures | | 1,227,045; 4,441,128 | 881,744; 1,454,164 | 850,591; 1,223,629 |

A constant default is wrong either way. Under a quota, further loops only add wake-ups. A light gateway sends smaller batches to its booking nodes, which then spend their own quota on system calls;
that is the likely cause in 8100249, and was not traced. So the default follows the planned rate, the protocol and the quota. It ignores `workload.rate_factor`, or a sweep would add cores as it raised the load.

The seeds 8100300 to 8100599 were not used for that choice. 21 of them get several loops by default. With the edge cache, those have an avoidable loss of 35,324 requests against 74,087 with one loop,
3,255 lost bookings against 3,566, and 5,120 late failures against 274,125. Four incidents hold that gain, and two lose about 500 requests more.

This gain is bought with cores: a gateway that had one may now use four. Controls off get them too.

## Slack for lost gateways

The h2c default was one loop for each 150,000 requests/s of the healthy load. A cell of six that loses a zone and a machine keeps three gateways, so `national-release` then had 137,500 a loop.
Its loops on virtual machines were 52% busy at half of that, and [stayed overloaded](standing-loop-queue.md) beside idle cores.

The default is now one loop for each 130,000 requests/s that a gateway gets after that loss, with controls off and on. `national-release` and `million-requests` get two, and the default chain keeps one.
By itself this ends the tester's simulated loss. It costs each gateway a second set of connections to its booking nodes. HTTP/1.1 loops are a fifth busy, which already covers the loss.

## On real processes

Thousands of cached reads a second from one gateway on three cores, in three alternating rounds of h2load on three others. h2load may be the limit of the last h2c figures.

| protocol | 1 loop | 3 loops |
|---|--:|--:|
| HTTP/1.1, 600 connections | 91, 59, 77 | 164, 132, 165 |
| h2c, 6 connections | 710, 686, 502 | 934, 880, 905 |

## Limits

- More gateways are better than more loops where memory allows: each has a whole edge cache, and its own collector's pauses.
- A connection never moves. A client with one h2c connection reaches one loop, and that loop's share of `gateway.capacity`.
- The simulation's check of a node's CPU margin takes the mean of its loops.

# The proxy starts requests in batches

## Problem

The [second round](proxy-speed.md) met the target of 85% goodput at five times the capacity only on half a core, where it was "not proven".
**On a whole core the proxy kept 34% to 47%.** The smaller test flattered it: a loop accepts 16 connections in each iteration, until those in the accept queue are older than their timeout.
So the number of busy connections grows with the core's speed, and that number sets the cost of a request:

| busy connections | 32 | 128 | 512 | 2,000 | 6,000 |
|---|--:|--:|--:|--:|--:|
| µs per request, one sample each, with the opening of the connections | 24 | 24 to 28 | 42 | 50 | 69 |

The loop started every request that it read. So all were in flight together, each on an upstream connection of its own, and each pass over them missed the processor's caches. HAProxy's cost doubles too.

## Options

Figures are µs of CPU per request over HTTP/1.1, as medians of 3 or 4 alternating slices on a busy host. The column of 1,500 and the first figures at 128 include the opening of the connections.

| version | 128 connections | 1,000 | 1,500 | 4,000 |
|---|--:|--:|--:|--:|
| Before | 27.9 | | 51.8 | |
| **At most 64 starts in an iteration, in order of arrival** | 26.9, 27.2 | 27.8 | 39.7 | 38.7 |
| The same with 16 | 27.4 | 29.0 | | 35.2 |
| 64, newest first, with a wait of at most 200 ms | 26.1, 22.2 | 26.6 | 39.1 | 31.3 |
| HAProxy | 25.9, 24.9 | 36.9 | 46.6 | |

Newest first is slightly cheaper, but gives a healthy closed loop a long tail. `StartQueue` uses it only once the oldest request has waited for half of the timeout. Critical requests pass the queue.

Short iterations would accept connections without bound, so `AcceptThrottle` pauses the listener while requests wait for 25 ms. I did not measure the two apart.
On a whole core, alternating with the old build, six runs kept 46% to 74% against 34% to 47%.

These gained nothing that the noise of ±15% did not hide, at 128 and 800 connections: a flush after every 16 channels, a young generation of 16 MiB, compact object headers, and the pooled allocator without the recycler.
The profiles are as flat as before. Over HTTP/2 the largest entries are the clock at 5%, HPACK's decoder at 4% and the response's metrics at 2%, so twice HAProxy's rate still needs a codec of our own.

A first version gave a batch one start for each 100 µs of the last iteration, so that downloads cannot displace requests. On a third of a core a request takes about that long, and the batches grew without bound. It is 250 µs now.

## The gate limited a healthy upstream

Some series showed 38 to 61 µs at 128 connections, before this change too. **I blamed reconnects and the allocator, and went on.** The gate's metrics showed a limit of 5 to 11, for good, with no shed.
`LagCompensator` pauses each permit for the loop's lag, but the gate ignores pauses under 10 ms. After one trial, a lag of 1 to 5 ms against a baseline of 0.2 ms looked like a queue, and closed-loop clients always met the limit.

Subtracting short pauses would leave latencies near zero, whose ratios are noise. A floor of 10 ms under all latencies would change the limit of every fast service. I built neither.
A round whose cost is mostly such pauses now raises the limit. Rounds of the same script took 38 to 50 µs before and 26 to 31 after. The test is `ShortPausesTest`.

## Refusing new connections

They still time out. At five times the capacity, 85% goodput leaves about 1 µs for each excess connection, which is less than `accept` and `close` take. Only the kernel can refuse that cheaply, if the proxy closes its listener.
That gives the port to any process that asks, and fails closed-loop clients that would have been served, so I did not build it.

## The table lock

I tried a healthy share of 0.5 in a simulated ticket shop, which loses 4,372 requests to the lock where the real one loses about 4,200. These are means of 16 seeds.

| healthy share | the lock | the payments route, 1.2 s slower | a route with a pool, 1.2 s slower for 20 s, of 5,600 requests |
|---|--:|--:|--:|
| 0.67 | 4,372 | 0 | 0 |
| 0.5 | 3,016 | 165 | 5,462 |

Using 0.5 only at a known bottleneck would remove the second loss, and keep the third: that route is healthy and has a bottleneck. `IncidentsTest` requires that it loses nothing, so I did not build the rule.
A trace of the real proxy shows no other slack. About 370 requests enter the lock, their 1,100 queries drain in 2.1 s, and shedding ends within 0.3 s after that. The target is missed.

## Measuring

- Slices of 1 s, more than 4 s apart, mostly measured the reopening of idle upstream connections. The benchmark now leaves out each slice's first second.
- I expected the overload's clients to lower the capacity, through shared caches. A closed loop beside the same load, sent to a paused server, was as fast as alone.
- h2load never exits if a connection opens after its duration.

## Final runs

The manual has the ranges. The overload needs 16 cores, which I had only at 7e3ebe10, before the fix for short pauses: 77%, 85% and 64%, the last with 35,371 sheds. That bug may explain those sheds; it is not measured.
At that commit and on that machine, HTTP/1.1 took 25 to 61 µs beside HAProxy's 27 to 35, which is how I found the bug. The surge lost 6,800, 5,352 and 6,402 requests there, and `haproxy:8:1500` 5,920, 3,755 and 4,407.

| share of HAProxy's requests per core, by round | median | range | target |
|---|--:|--:|--:|
| HTTP/1.1, 128 connections, 8 rounds | 0.80 | 0.77 to 1.18 | 1 |
| 1,000 connections | 1.11 | 1.00 to 1.39 | 1 |
| HTTP/2 to HTTP/1.1 | 1.05 | 0.75 to 1.09 | 2 |
| HTTP/2 | 0.72 | 0.71 to 0.75 | 2 |

The first row is below the 0.86 to 0.90 of the second round, which had another method. In four alternating rounds, the old build had 0.71 to 0.89 and the new one 0.76 to 0.96.

Up to three examples ran at once on four cores, apart from the ticket shop's surge and three runs of the seat service's. Runs that lacked CPU were repeated, and lost:

| run | lost |
|---|--:|
| `table-lock`: the proxy, `haproxy:8:1500`, `haproxy:20:40` | 7,020; 3,319; 4,558 |
| `slow-payments`, the same | 0; 4,531; 1,786 |
| `cache-restart`, `nginx:40` | 1,665 |
| `slow-uploads`: the proxy shed 5% before the trigger | No verdict |

Four such runs were not repeated, and are in the manual's ranges: the surge behind `haproxy:20:40` (8,982) and `nginx:40` (5,978), one of `slow-uploads` (0), and the seat service's surge with `semaphore` (1,373).
That surge lost 162 and 358 with `library` on shared cores, and 25, 83 and 110 alone. The manual had 0 to 10, on six cores. I did not run the old build beside it.

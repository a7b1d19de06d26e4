# Admission for an event loop

## Problem

A gateway that ran out of CPU stayed collapsed with controls on. An h2c refusal cost over half of an answer, so retries filled
the core. Three classes with 15 constants guessed at saturation, and inner tiers had another rule than gateways.

## Design

`EventLoopQueue` stands in front of every node. A lagging loop reads first, serves its queue in slices, and admits by the gate's
rule. The room in the queue is handed out as slots, so a read without one is refused before it is decoded. Over HTTP/1.1 a refusal
saves nothing, so those requests skip the queue. docs/rider-api.md has the results.

## The cost of a refusal

A refusal must keep the HPACK table in step, and must spare bookings and `/healthz`. Netty's decoder builds and validates a header
map, so `HpackDecoder` replaces it for requests. CPU time for one header block as h2load sends it, the best of 12 rounds:

| decoder | to classify | to build the request |
|---|--:|--:|
| Netty's | | 266 to 276 ns |
| Our own, whose table entries keep the meaning of their names | 154 ns | 162 ns |
| Also comparing the path's suffix in its Huffman code | 45 ns | 161 ns |

Announcing a table of size 0 was not tried: it would make every request of every client longer. The prebuilt frames, and two clock
readings less for each request, were not timed alone. Together with HPACK they gain little for an answered read. Its profile is
flat, and most of it is the call to the booking tier.

## What failed

| attempt | result |
|---|---|
| A slice in every iteration | In a simulation, input backed up in the socket and expired there. Expired requests never filled the queue, so all were decoded, and goodput stayed at 0. Reading now has priority, and the time with unread input counts as wait |
| One drain rate from the start | The backlog of a 100 ms pause looked like slow service, and 970 of 2,500 requests were shed. Catching up no longer counts |
| A queue bounded only by time | At about 140,000 requests, collections paused for 20 to 105 ms and made refusals late. It now holds 32,768 |
| Slots up to the whole limit | Requests that had aged by a few milliseconds were decoded and then refused: 84% goodput in a model, and over 85% with slots up to 90% |
| A limit of 100 ms once the queue has overflowed | 170,380 lost against 157,228 in a simulated surge, and 122,968 against 110,306 with cooperative riders. Removed |
| Slices of 1 ms, at least every 10 ms | 213,174 lost and 51,298 late failures in a shortened `gateway-cpu` with cooperative riders. With 0.5 ms and 40 ms, 145,737 and none. Much of that is probably a threshold: the simulation charges for compilation once a loop lags by 50 ms. Real runs showed no difference |
| A send window to each booking node | It shed up to 30% of the reads that a real gateway had already queued, and changed nothing in 120 simulated incidents. Removed |
| One h2load with 16 threads | It seemed that refusals cost 1 µs and stopped at 750,000/s. The limit was h2load's shared log |

On 400 random incidents the queue at inner tiers is about neutral: 189,735 lost requests with it and 188,947 without, 5,682 and 6,266
bookings, 59 and 62 broken promises. It stays, because it gives those tiers a backlog to report.

## New connections

Simulated HTTP/1.1 gateways collapsed on connections whose clients had timed out. Commit d8b457ed stops accepting while the loop lags,
and shortens the kernel's accept queue to what it can accept in time. But the collapse came from a simulation without an accept queue.
With one, 13 incidents lost 132,059 requests against 134,948, and a real gateway at 8,000 requests/s answered 1,900 to 2,300 a second
against 1,800 to 2,500. Accepting only 32 connections in a poll already favours the established ones, so it was removed.

That holds only while 4,096 connections can be accepted within the timeout. Commit 2c4ab2c halved the queue while the loop lagged, and the
kernel dropped the excess. Seeds 5001694 and 6100374 of `search --vary all --scale 1` still stayed degraded. A dropped connection costs its
rider the whole timeout or a hedge. Established connections grew in number until an answer took longer than the hedge delay, and the
duplicates then sustained that latency.

`ConnectionAdmission` closes the listener instead. Simulated lost requests, one run each. The 21 incidents are those of seeds 320000 to 320999 at
scale 0.2 with HTTP/1.1 and a gateway out of CPU, and seed 770198; they were used to choose the rule. The two seeds had a recovery window of 6 s.

| rule | 21 incidents | 5001694 | 6100374 |
|---|--:|--:|--:|
| Halve the queue (2c4ab2c) | 150,930 | 140,456, degraded | 165,027, degraded |
| Close when the loop's lag passes a limit; resets are free | 96,187 | 14,119 | 70,562 |
| Close when an accepted connection's own wait passes it | 85,010 | 13,070 | 70,387 |
| The limit is 1/16 of the timeout while riders mark retries, and otherwise half | 81,534 | 18,723 | 71,622 |
| The same, with each reset charged to the gateway | 119,851 | 41,386 | 97,433 |
| And it reopens only once the lag is under half of the limit | 90,025 | 17,165 | 73,906 |
| **And it closes only if the wait is not falling** | 95,328 | 24,098 | 80,464 |

- The last row costs 6%. Without it, `http1-gateway-pause` on real processes reset 19 connections that were about to be answered.
- The first guess was that closing is free. Closing a listener with 2,000 queued loopback connections took 14 µs of CPU for each.
- One limit for all riders failed. At 1/16, uncooperative riders with timeouts of 13 to 28 s used up their retries in a burst that they could have
  outwaited (seed 320455: 385 lost became 10,964). At 30% of the timeout, the cooperative chain of `CpuLimitsTest` stayed degraded.
- The checker used to count any connection error within 50 ms as a refusal, so this rule would have turned late failures into kept promises
  without one explicit reply. A connection error of a running gateway is now a late failure, as the dropped connection was.
- Seed 8100243 still stays at 82% goodput: with a timeout of 160 ms, hedges on established connections keep its gateways out of CPU. Closing a
  retry's connection while the listener is closed was worse: 431,429 lost against 150,757, and two of 17 other incidents no longer recovered.

## HTTP/1.1 without header maps

`PlainGetParser` and `Http1ResponseWriter` bypass Netty's codec for plain reads. Three separate runs showed no gain beyond the noise.
So both builds ran at once, pinned to one core, and took turns for 1.5 s under `h2load --h1 -c400`. Medians, in µs of CPU per read:

| rounds | Netty's codec (2f49ce1 reverted) | of which user time | without header maps | of which user time |
|---|--:|--:|--:|--:|
| 8 | 30.2 | 14.2 | 24.2 | 8.5 |
| 7 | 32.5 | 16.0 | 26.0 | 9.4 |

It was cheaper in 13 of the 15 rounds, by a fifth, so it stays. It costs 0.97 times HAProxy's proxy; about 14 µs of either is the kernel's.
h2spec 2.6 in strict mode passes all 147 cases. On a quieter host, before this change, h2c gave 210,000 to 249,000 answers a second in a
closed loop and 216,000 to 254,000 at 500,000/s, where 0.2.0 gave 10,000 to 13,000.

## Overload on a core of its own

`benchmarks/OpenLoopRiders.java` exists because h2load cannot retry, and is itself over 80% busy when it logs 200,000 requests a second.
The host was shared, and the gateway's capacity varied twofold between rounds.

Late h2c refusals come from young collections, which copy the queue. Each row alternated with a queue of 32,768, at five times the capacity for 3 s:

| change | typical pause, ms | late refusals in each run | in the runs without the change |
|---|--:|---|---|
| Five objects for a queued request instead of seven; dropped | 29 against 33 | 110,383; 193,093; 1,462; 0 | 78,302; 22,204; 1,082; 3,260 |
| A queue of 8,192; dropped, since it loses bursts | 12 against 33 | 150,141; 69,838; 0; 0 | The same |
| **8,192 from an overflow until the queue has drained** | 13 against 36 | 93,039; 0; 0; 0; 0 | 270,555; 1,970; 22,192; 21,419; 3,686 |

- The last row includes one clock reading for an admission instead of three, and a stream table without links. In a closed loop those two
  save 5% of a read, which is within the noise.
- It is not solved. The queue still fills once at the start, and a first overload runs the compiler on the same core. In a 12 s overload all
  late refusals fell into the first second. Five of the six runs at five times the capacity for docs/rider-api.md had some.
- Goodput there was 91%, 62% and 88% of the capacity measured just before, and 83%, 113% and 71% with h2load.
- The JDK's client, beside that 12 s overload, got all 600 bookings and 8 late refusals. Only about 6% of its reads were answered, against
  22% overall, probably because slots go to the connections that are read first.
- With transparent huge pages the gateway answered 138,000, 216,000 and 220,000 a second, against 128,000, 173,000 and 146,000. Not adopted yet.
- Calls whose deadlines are out of order each get a timer in `PendingCalls`. That was about 9% of a saturated gateway's samples.

**HTTP/1.1 recovers slowly from a surge with retries:** in 5.4, 5.8 and over 6 s, and in 2.1, 4.0 and 5.3 s with the shortened accept queue.
In a trace the listener took 0.8 to 1.6 s to close. An iteration accepts 32 connections in 60 ms, so the queue is full long before an accepted one is late.
A connection's wait is also read from its last data, which a lagging client sends late, and each such low reading restarts the test.
Meanwhile the kernel drops connection attempts, and their retries form a backlog of seconds. Reopening only under 30 ms of lag did not help.
Closing on the queue's length over the accept rate was not tried. The riders lagged by up to 0.6 s, so some of this is theirs.

A short wait now restarts the test only after two intervals without a late one. In three alternating pairs recovery took 3.5, 2.9 and 3.6 s, against
4.4, 5.8 and 3.2 s; the 21 simulated incidents lost 94,250. That change made the paused gateway of `CpuLimitsTest` end degraded, in two of
five seeds: a standing queue just under the limit used up the spare CPU on new connections. The limit is now an eighth just after a reopening. Those five
seeds all recover, and lose 3,296 to 3,694 instead of 4,158 to 5,778; the 21 incidents lose 92,154. The real surge then took 3.9, 4.0 and 4.5 s, not alternated.

**Replicas that are out of CPU still collapse.** `store-cpu` at 0.12 cores for 8 s had no transfer, but four elections. A leader's samples had gaps of
up to 0.8 s, and the leader timeout is 0.2 s. It committed about 2,000 bookings a second with a stable leader, and under 100 for three seconds between.

**`gateway-cpu` has little headroom.** Its healthy gateway needs 0.21 to 0.27 of its 0.3 cores on a busy host, and the compiler counts against the limit.
One of two runs lost 4,002 requests before the trigger. A read at that rate costs 10.1 µs, and 11.1 in 0.2.0, so the gateway has not become slower.

On a faster host, controls off served the whole surge of 100,000/s in one of two runs. With controls on, the gateway answered 26,000 to 44,000 a second during it.
Before the trigger it used 0.21 to 0.30 cores, and afterwards 0.15, so it was probably still compiling. The cause of that gap was not traced.

## Not built

- Retrying at another gateway after a shed by one gateway's own loop. It needs a refusal that says so, and would multiply the
  attempts when the whole tier is out of CPU.
- Undecoded refusals assume the scenario's timeout. Requests with a much shorter `Request-Timeout-Ms` are refused after decoding.

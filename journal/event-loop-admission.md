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

That holds only while 4,096 connections can be accepted within the timeout. With timeouts near 100 ms, two incidents of
`search --vary all --scale 1` stayed collapsed. `AcceptQueueLimit` therefore halves the queue while the loop lags. Simulated lost requests:

| lag that shortens the queue | shortest queue | seed 5000771 | seed 5001694 |
|---|--:|--:|--:|
| None | 4,096 | 100,292 | 1,190,318 |
| 1/8 of the timeout | 1 | 743 | 558,288 |
| 1/8 | 0, which needs a pause of accepting | 728 | 558,769 |
| **1/16** | **1** | 603 | 506,925 |
| 1/16 | 0 | 603 | 479,431 |
| 1/32 | 0 | 697 | 518,363 |

On 100 other HTTP/1.1 incidents at scale 0.2 it is neutral: 44,020 lost against 43,651, and 12 violations in both.

Seed 5001694 still ends at 68% goodput, up from 25%. Its gateways now answer 30,000 attempts a second for 21,000 requests, but after
70 ms, with the booking tier 97% busy. Riders hedge after 36 ms, so duplicates probably sustain that latency. Closing established
connections was not tried. The starved chain of `CpuLimitsTest`, with controls on over HTTP/1.1, also ends degraded; the cause is unknown.

## HTTP/1.1 without header maps

`PlainGetParser` and `Http1ResponseWriter` bypass Netty's codec for plain reads. In three alternating runs on a noisy host, a read cost
30.0, 33.2 and 37.2 µs with them, 30.4, 37.7 and 50.8 without, and 50.7, 28.2 and 36.9 in HAProxy. The gain is within the noise.
h2spec 2.6 in strict mode passes all 147 cases. On a quieter host, before this change, h2c gave 210,000 to 249,000 answers a second in a
closed loop and 216,000 to 254,000 at 500,000/s, where 0.2.0 gave 10,000 to 13,000.

## Not built

- Retrying at another gateway after a shed by one gateway's own loop. It needs a refusal that says so, and would multiply the
  attempts when the whole tier is out of CPU.
- Undecoded refusals assume the scenario's timeout. Requests with a much shorter `Request-Timeout-Ms` are refused after decoding.

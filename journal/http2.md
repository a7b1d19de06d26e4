# HTTP/2 and the cost of a wake-up

**Problem.** At `--scale 10` (450,000 requests/s) the run was invalid: generators took 14 cores and their collectors up
to 11 more, and most of a saturated gateway's time was in Netty's HTTP/2 connection handler and flow controller.
Figures are from a 32-vCPU virtual machine with JDK 25, one run each. The host's noise is about 15%.

## Options

| option | outcome |
|---|---|
| A parser of our own, HPACK included | Not built. Parsing is the part that hostile input reaches, and Netty's is well tested |
| Netty's frame reader and HPACK, with our own streams, flow control and frame writer | Chosen |
| Several event loops per gateway | Not built. More gateway processes do the same, and keep each node on one thread |

Netty's handler keeps a stream object with property maps, two flow-control states, a queued write, and a buffer and a
promise for each frame. `Http2Session` keeps one small object per stream and appends frames to the connection's batch.
It does not schedule by priority.

## What each change gained

| change | measurement |
|---|---|
| The session alone | 450,000/s on 4 gateways held for 4 s and then collapsed. A gateway's loop took 5.2 µs of each request, and its collector 2.9 |
| Unlinking finished calls, one receive buffer per loop, direct socket writes, and 8 gateways | Valid at 450,000/s. The gateways' collectors fell to 0.4 µs, and the generators' from 1.6 to under 0.25 |
| The same changes at 45,000/s | Netty's allocator fell from 7.5% to 0.8% of a cache node's samples. All nodes: 111 to 82 µs per request, of which some is noise, since the Raft loops fell as much |

The collector's share was a surprise. Pending calls form a linked list, and a removed call kept its links. Once one
dead call had been promoted, it kept its successor alive through a young collection, that one its own, and so on for as
long as the list was never empty. These changes were measured together; the profile is what separates them.

`Request-Sent-Ms` adds an entry to the HPACK table every millisecond. With the default 4,096 bytes, lookups in the
encoder's table were 9% of a generator's samples, so the client limits its table to 512 bytes.

## The session against Netty's handler

The figures above did not isolate the session. Commit 879d868 serves h2c with `Http2ConnectionHandler`, flushed once in
each iteration, and the next commit has the same gateway with the session. One gateway of
`marisol up --scale 10 --controls off` served cached reads to `h2load -c4 -m600`. Three alternating runs on a quiet
32-core machine:

| | gateway CPU per request | requests/s |
|---|--:|--:|
| Netty's handler | 9.75, 8.77 and 9.90 µs | 88,000 to 95,000 |
| The session | 5.47, 5.91 and 6.06 µs | 118,000 to 127,000 |

The session saves 39% of a gateway's CPU, so it stays. Its price was conformance: h2spec 2.6 in strict mode passed 131 of
147 cases. Fifteen concerned stream states, trailers, required pseudo-headers and `Content-Length`. The last expects no
HTTP/1.1 error after an invalid preface, so a first line that names no HTTP version now gets none. All 147 pass, and
`Http2ServerSessionTest` covers each kind.

## Toward 900,000 requests/s

`marisol run store-slowdown --controls on --scale F --set topology.gateways=N`, shortened to 28 s, on a quiet 32-vCPU
machine, one run each. Costs are µs of event loop time per request.

| requests/s | gateways, generators | gateway | booking | caches and store | generator | result |
|--:|---|--:|--:|--:|--:|---|
| 450,000 | 8, 9 | 6.3 | 4.9 | 5.7 | 8.0 | All promises pass, none lost, 12 cores |
| 630,000 | 10, 13 | 7.1 | 5.2 | 4.3 | 10.3 | All promises pass, none lost, 18 cores |
| 765,000 | 10, 16, and 10 booking nodes | 7.1 | 5.1 | 4.1 | 10.9 | Recovered, 2,493 lost, 22 cores. 290 refusals were late, the slowest 72 ms |
| 900,000 | 12, 12 | 7.7 | 6.0 | 3.5 | 10.4 | Invalid: a generator fell 1.2 s behind |
| 900,000 | 12, 18, and 12 booking nodes | 8.1 | 5.4 | 3.5 | 12.3 | Invalid: 3.3 s behind |

A third try at 900,000/s, with an 8 ms poll period, was stopped without a result after 145 s.

**Rooflines.** The floors are estimates from unit costs, not measurements. At 900,000/s the budget is 35 µs per request.

- A gateway must move about 500 bytes per request, under 0.3 µs, and make a read and a write on each of about 30
  connections per batch. At about 4 µs a call and 300 requests per 4 ms batch, that is 0.8 µs. The floor is thus about
  1.1 µs, or 900,000/s per core. It takes 4.6 µs alone at 160,000/s and 7 to 8 on the full machine. HPACK decoding is the
  largest single item, at a fifth when saturated.
- A generator has the same kind of floor with 12 connections, about 0.8 µs. Each also draws the arrivals of all
  generators, to find its own. That takes 0.3 µs per arrival, so 27% of each generator's core at 900,000/s, and the cost
  per request grows with their number. Independent streams per generator would free about 4.5 cores. They were not
  built, since they change the arrivals of every seed.

The availability body and the path are now written and parsed directly; Jackson and the regular expression had been 21% of
a gateway's samples. Response header blocks are reused while the HPACK table is unchanged; encoding them had been 8%.
Neither was timed alone.

# What HTTP/1.1 costs, and why it is not refused

## Problem

An answer over HTTP/1.1 cost a simulated gateway 46 µs and a refusal 43, so an overloaded gateway could only close its listener. The plan was to make refusals and connections cheap, so that it could refuse reads and serve bookings.

## Roofline

A request needs one `read`, one `write` and its share of an `epoll_wait`, and on loopback the write also runs the client's TCP input. A connection adds `accept`, `epoll_ctl`, and a `close` that sends and receives a packet.
A C loop that does only that, with a constant response, is the floor. CPU time on an AMD EPYC virtual machine, in µs, as medians of 3 to 7 rounds of `benchmarks/gateway-cost`. The rows are from different runs on a busy host, and the builds in each row alternated.

| gateway | request, before | after | new connection and one request, before | after |
|---|--:|--:|--:|--:|
| C loop | | 10.2 | | 42.5 |
| C2, answered by the edge cache | 19.8 | 16.8 | 71 | 66 |
| C2, forwarded | 25.9 | 23.7 | 85 | 84 |
| C1, forwarded | 39.1 | 31.9 | 118 | 109 |

So a hit is within 1.7 times the floor, and so is a connection. The kernel has 58% to 75% of the samples, and the rest is flat: no Java method has 5%.

**The plan fails.** A refusal needs the same system calls, so it cannot cost under 60% of a hit. Reading the path of a new connection costs more than answering two open ones.
A gateway that refused reads to find its bookings would serve nothing at 1.7 times its capacity. So it still answers what it has accepted, and closes its listener. The gain came from [more event loops](gateway-event-loops.md).

## What changed

- A read is [parsed from its bytes](gateway-request-path.md), and skips Netty's pipeline. A connection that sends only reads never gets Netty's decoder.
- The list of idle connections is linked through the connections, instead of a hash set that each request changed twice.
- The heads of eight kinds of response are cached. With one, a gateway that alternated answers and refusals encoded each head again.

These were not timed one by one.

## Bookings and health checks among thousands of connections

An iteration answered every ready connection, and a booking needs two iterations. Receiving a request is much cheaper than answering it, so with `admission` a loop that finds over 128 ready sockets now only receives the reads,
and executes 128 of them in each iteration. All else is executed at once. No read is refused for that wait. The listening socket takes its turn in the same queue, so a gateway accepts as many connections as before,
and the simulation, which does not model the turns, still describes the reads.

One gateway at 0.15 cores, with 4,000 connections of h2load in a closed loop, and probes for 6 s:

| probe | before: median of each of three alternating runs, in ms | longest | after | longest |
|---|--:|--:|--:|--:|
| A booking on an open connection | 665, 797, 610 | 1,308 | 114, 117, 118 | 657 |
| `/healthz` on an open connection | 372, 448, 421 | 850 | 51, 58, 52 | 569 |
| `/healthz` on a new connection | 558, 677, 608 | 1,234 | 103, 98, 77 | 1,288 |
| `/healthz` on a new connection to the metrics port | Not served | | 38, 36, 36 | 480 |

In those runs a read's wait for its turn counted against its deadline, and up to 11% of the reads got a 503 that cost as much as an answer. It now counts only against the client's own `Request-Timeout-Ms`.
With 8,000 connections and 0.12 cores, one run each had 38% of 503s before the turns, 16% with them, and none with that rule.
Bookings that need a new connection are still lost like reads.

`/healthz` on a new connection is still refused while the listener is closed, so the metrics port now serves it too.

## Not built

| idea | estimate |
|---|---|
| Connections on raw descriptors, without Netty's channels | At most a fifth of a request and 30% of a connection, for a second implementation of every limit and timeout |
| Closing an idle connection without `shutdown` | 7% of a connection, but not of those that an overload abandons |
| Closing with a reset | 12% of a connection. A client that has closed only its output could lose its response |

## A gateway's cost and overload, on builds before 0.5.0

`benchmarks/gateway-cost` measures a loop's CPU for a read from the edge cache: 2.4 µs over h2c, 17 over HTTP/1.1, and 66 with a new connection, on a busy AMD EPYC host.

`benchmarks/gateway-load.sh` overloads one such core. At five times its capacity, release 0.4.0 answered 91,000 to 182,000 reads/s in time over h2c, and 20,000 to 23,000
over HTTP/1.1. HAProxy 2.6 answered 11,000 to 15,000 and 16,000 to 18,000. No booking was refused, and up to 8% of the h2c refusals took over 50 ms.

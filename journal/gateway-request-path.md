# The path of a read in the gateway

## Problem

A gateway spent 4.8 µs on a request. In a collapse it spent 43% of its time copying waiting requests, each of which held a stream, two callbacks, its message, its context and an entry in a hash table in the HTTP layer alone.

## Roofline

A cached read over h2c, in batches of hundreds. The times are estimates at 3 GHz, except the kernel's, which is measured.

| step | bytes | ns |
|---|--:|--:|
| Kernel: its share of one read and one write | 60 in, 270 out | 260 |
| HPACK, the path and three numbers | 60 | 100 |
| Edge cache: a counter, a table and a seat map, about three cache misses | 75 | 250 |
| JSON and frames | 270 | 100 |
| All | | about 700 |

## Design

Nearly every request is a GET of an availability. Both HTTP versions now parse such a `PlainRead` from its bytes to a key and three numbers. Anything else, valid or not, takes the general path, which alone reports errors.
`PlainReadTest` checks that the two agree.

A waiting read is one reused `PendingRead` of 40 bytes, and its stream is one `int` in a ring that the stream id indexes. A stream gets an object only when another frame concerns it, or flow control blocks its response.
A reset stream's response is not encoded.

## Results

CPU time of the loop, in µs, as medians of 5 to 7 alternating rounds of `benchmarks/gateway-cost` on a busy AMD EPYC host:

| read | before | after | what differs |
|---|--:|--:|---|
| Cached, C2 | 2.95 | 2.37 | Only this change |
| Forwarded, controls off, C2 | 5.0 | 3.1 | This and the RPC layer's changes |
| Forwarded, controls off, C1 | 11.6 | 7.5 | The same |

On a quieter core one loop answered 500,000, 690,000 and 710,000 cached reads a second, which is 1.4 to 2 µs, or two to three times the roofline. The profile is flat. Its largest part is the Huffman code of h2load's paths,
at 13%, which the testbed's riders do not use.

For a collapse, h2load kept 60,000 reads open at a gateway with controls off, whose booking node replied too late. Two alternating runs, with the RPC layer's changes:

| for each refused read | before | after |
|---|--:|--:|
| Loop, µs | 14.5, 14.2 | 5.8, 4.1 |
| Collector, µs | 13.7, 12.5 | 0.23, 0.30 |
| Resident memory of the process, MiB | 532, 563 | 308, 309 |

## What gained nothing

Nine alternating rounds each, against a median of 2.49 µs:

| change | µs |
|---|--:|
| A young generation of 16 MiB instead of 192, so that allocation stays in the CPU's cache | 2.31 |
| Transparent huge pages | 2.64 |
| The JIT's default trap limits | 2.28 |

The rounds of each ranged over 0.7 µs or more, so none of these differences is established.

An answer is still copied into a `Response` of about 300 bytes. Writing it straight to the socket's buffer would need a second path for flow control and injected delays.

## One core under overload, beside HAProxy

`benchmarks/gateway-load.sh` on release 0.4.0 or earlier: thousands of timely answers per second, from three alternating runs of 3 s on a noisy virtual machine.

| load, relative to each server's capacity | gateway | HAProxy 2.6 |
|---|--:|--:|
| h2c, capacity | 96-200 | 34-63 |
| h2c, 2 times | 138-201 | 21-28 |
| h2c, 5 times | 91-182 | 11-15 |
| HTTP/1.1, capacity | 20-33 | 16-32 |
| HTTP/1.1, 2 times, opening connections | 24-28 | 12-18 |
| HTTP/1.1, 5 times, 5,000 connections | 20-23 | 16-18 |

At an estimated 0.3 µs each, timely refusals are impossible past 3 million requests/s per core. After a surge with retries, h2c recovers at once, and HTTP/1.1 needs about 4 s.

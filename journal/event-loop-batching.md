# Event loop batching

**Problem.** A request crosses six sockets. The target was 70 µs of CPU per request at 45,000/s on 43 nodes, with a
cache-hit p99 under 5 ms. A bare three-hop Netty chain that wakes for each packet had cost 144 µs with no store.

All figures are from a 32-vCPU AMD EPYC virtual machine with JDK 25, `steady` with controls on, one run per row. CPU
is each thread's time from `/proc/PID/task/*/schedstat` over 9 s, divided by the requests. Differences under about 10%
are within the noise of the host.

## Roofline

Small C programs gave the unit costs:

| operation | CPU |
|---|---|
| Sleep and timer wake-up | 23–40 µs |
| Socket wake-up: sender + receiver | 31 + 30 µs, and up to 15 µs more with an epoll timeout |
| 100-byte write and read with warm caches: TCP, Unix socket | 7.6 µs, 1.9 µs |
| Following 1,000 scattered cache lines: warm, after a 2 ms sleep | 7 µs, 65–190 µs |

The last row was the surprise. A sleeping virtual CPU loses its caches, so a wake-up also pays for every line of code
and data that it touches. Pinning the thread did not help. In the running chain a wake-up cost 100–240 µs and the
profile was flat: `finish_task_switch` led with 7–12%, and few Java methods passed 3%.

So CPU per request is about wake-ups per request times 100 µs. 70 µs allows about 30,000 wake-ups/s. The Raft loops
alone make 9,000. Waking for each packet would need up to 225,000.

## Design

- Output is appended to one buffer per connection and written once per iteration (`WriteBatcher`), for HTTP too.
- With at least two events per poll, a loop sleeps between polls instead of in epoll, so senders wake nobody. Sparse
  loops, which are most of 1,000 nodes, block in epoll (`TrafficMeter`).
- Polls are aligned to the wall clock and staggered by tier (`PollSchedules`). A request waits for the gateway's poll
  once, then passes down and back within the period. Unaligned polls would wait at each of five hops, so the same
  latency would need a much shorter period.

## Measurements

µs per request on each tier's loop, from 10 s after the warm-up. All JVMs use C2 unless stated.

| step | gateway | booking | cache | store queries | Raft | sum | cache-hit p99 |
|---|---|---|---|---|---|---|---|
| 2 ms period, TCP | 20.9 | 24.9 | 17.9 | 9.2 | 28.7 | 102 | 5.7 ms |
| Unix sockets, phases further apart | 19.7 | 19.9 | 18.5 | 8.2 | 22.9 | 89 | 5.8 ms |
| 8 cores, 2 ms, C1 for caches and stores | 20.9 | 21.0 | 27.4 | 10.8 | 26.4 | 107 | 10.2 ms |
| 8 cores, 4 ms, C1 for caches and stores | 16.4 | 14.7 | 20.7 | 11.1 | 25.8 | 89 | 14.8 ms |
| 32 cores, 4 ms, C1 for caches and stores, on-demand ReadIndex rounds | 15.1 | 12.9 | 16.3 | 8.8 | 20.0 | 73 | 9.9 ms |

- Unix sockets gained 13 µs. They are used only when every node is on `127.0.0.1`; riders always use TCP.
- The 4 ms period gained 18 µs, and raised the median latency on 8 cores from 5.1 to 8.3 ms.
- Spacing ReadIndex rounds 7 ms apart instead of 3 ms cut the Raft loops' wake-ups from 11,100 to 9,000/s. Its CPU gain
  was inside the noise. Bookings cause most of the rest: three syncs and their messages each.
- Moving the phases further apart did not lower the p99. The gateway's poll for replies often took longer than its slot.

## High rates

| load | result |
|---|---|
| `marisol up --scale 10`, availability reads from four `h2load` connections of 1,500 streams | 349,000/s, all 200; 19.8 µs per request over all nodes, 8.5 of it in the four gateways |
| `--scale 4`, 8 gateways, controls off, before the fault | 180,000/s with no loss, about 40 µs per request |
| `--scale 10`, 4 or 8 gateways, 18 generators, controls on | Invalid: the generators took 14 cores and their collectors up to 11 more, then timeouts multiplied the load |

Most of a saturated gateway's time was in Netty's HTTP/2 handler and flow controller; [http2.md](http2.md) has what
replaced them. A refusal still passes through the codec, so a gateway that is short of CPU gains little by shedding.

## A second attempt at 70 µs

Three chains ran side by side, so that they shared the host's noise. That made each about a third dearer than alone.

| variant | µs per request | outcome |
|---|---|---|
| As shipped | 111 | |
| C2 in every node | 135 | Rejected. The loops gained 8 µs, and compiling still took 30 after the warm-up |
| Transparent huge pages | 104 | Rejected. 6% does not pay for the risk of long page faults inside a pause |

A cache node takes 180–270 µs for a wake-up that serves 11 requests. The same code has cost 80 and 110 µs per request an
hour apart, so the host matters more than any variant. Against the first working version, which polled every 2 ms, three
alternating runs of `cache-restart` gave 79, 85 and 93 µs against 125, 134 and 148. The cache-hit p99 was 9.6–10.3 ms
against 6.6–8.8. A hit takes between one and two periods, and a missed slot adds another, so 5 ms needs a period under
2 ms, and then twice the wake-ups.

## Choice

Neither period meets both targets on this machine. CPU decides whether the default scenario is valid on 8 cores, while
a few milliseconds matter to no promise, so the default is 4 ms. `MARISOL_POLL_PERIOD_US` selects another.

Not tried: polling the Raft loop on a schedule, which would save about 2,400 wake-ups/s but lengthen every commit.

## With the near cache

About 85% of reads now end at a booking node, so the median no longer needs a schedule that reaches the caches and returns
within one period. These are `steady` runs on a quiet 32-core machine, one each, over the first 10 s. "Loops" is the CPU of
the nodes' event loops; compilation and reporting add 8 to 11 µs in those seconds.

| schedule | polls/s: gateway, booking, cache | median | loops, µs per request |
|---|---|--:|--:|
| 4 ms, as before | 500, 500, 250 | 6.6 ms | 57 |
| 1.25 ms, one poll per tier (on a noisier host) | 800, 800, 200 | 3.0 ms | 74 |
| 2.5 ms, booking nodes once between the gateway's two polls | 800, 400, 200 | 3.3 ms | 59 |
| **2 ms, the same order** | 1,000, 500, 250 | 3.1 ms | 62 |
| The same, once near hits skip the cache's futures | | 3.1 ms | 50 |
| The same with transparent huge pages | | 3.1 ms | 50 |

Halving the latency cost 5 µs, where halving the old schedule's period had cost 18. The choice above is therefore
reversed. A request that misses the near cache takes one or two more periods.

**45 µs is out of reach at this latency.** The 43 nodes wake 23,000 times a second, at 73 to 133 µs each, which is the
50 µs above. At most a quarter of it is work that grows with the requests: the loops of nine busy nodes take 12 µs per
request at 160,000/s. The near cache removed most of the cache tier's requests and none of its wake-ups. The replicas alone take
19 µs, for syncs and ReadIndex rounds. Fewer wake-ups would need fewer processes.

A loop that is over half busy now skips polls, for up to 3 ms, so that high rates keep their larger batches. Its gain was
not measured alone.

# The path of a request in the generator

## Problem

A generator took 8 to 9 µs and 4 KB per request, where h2load takes 2.6 µs. Every run at 450,000 requests/s was invalid because one fell behind.

## Roofline

For one read over h2c with 600 seats, on a core of about 2.5 GHz. The cycles are estimates.

| work that cannot be avoided | bytes | cycles |
|---|--:|--:|
| Draw an arrival, a key and a gateway | | 150 |
| Write a HEADERS frame | 53 | 150 |
| Read two frames, check the body, and convert 150 hexadecimal digits | 245 | 400 |
| Find the key's previous bitmap and compare: two cache misses | 75 | 500 |
| Write the record | 25 | 150 |
| Read the clock at the send and at the end, 45 ns each here | | 230 |
| The kernel: 0.02 to 0.04 reads and writes, and 0.01 to 0.04 wake-ups | 300 | 900 |
| Sum | | 2,500, or 1 µs |

System calls do not grow with the rate: a generator has one read and one write per gateway and poll. An attempt that times out has no reply, but a reset of 13 bytes and
state that has left the CPU's caches a second later. That is about 0.7 µs, or 3 µs for a request with three retries.

## Method

`benchmarks/generator-cost` runs one real generator process against the project's HTTP server, whose handler answers at once or never. It reports the CPU time of the whole process, and the bytes that
its threads allocate. The machine had 32 Xeon vCPUs, a load average of 60 to 200 from other work, and 12% steal time. So wall time and lag meant nothing, CPU time is higher than on a quiet machine, and
differences under about 0.5 µs are noise. The allocated bytes repeat within 1%.

## What each change gains

Each row adds one change to the row above, and is one run. All of them ran with the streams of [arrival-streams.md](arrival-streams.md), which draw no other generator's arrivals.

| change | answered, 50,000/s | | every attempt times out, 25,000/s | |
|---|--:|--:|--:|--:|
| None | 7.7 µs | 2,887 B | 21 to 23 µs | 5,930 B |
| Own HPACK encoder, cached status, and streams in a ring | 5.7 | 1,250 | 12.6 | 2,633 |
| Hexadecimal digits eight at a time | 5.7 | 1,252 | | |
| Hedges and retries in a `FixedDelayQueue`, and a reused attempt object | 5.0 | 1,179 | 12.6 | 2,099 |
| The same at 150,000/s, after the fix of the sender below | 3.7 | 1,169 | | |

- **The sender had a ceiling that was not CPU.** After a batch of 256 overdue arrivals it set a timer of zero, but a busy loop runs timers only at its next scheduled poll, up to 3 ms later. Asked for 150,000/s, a
  generator sent 105,000/s with 0.44 cores. It now continues right after a poll, and keeps the rate. A generator that had stalled could catch up only at that ceiling, too.
- **The encoder** keeps the dynamic table, since literal names would move the cost to the gateway. The path is no longer Huffman-coded: a request has 10 more bytes, and the gateway skips one decoding, which an outside client still causes.
- **The hexadecimal conversion** showed no gain above the noise, against my guess of 1 µs. It is kept for its lower operation count, and the gateway's encoder shares it.
- **The timer queue** keeps exact times, but timers that are due in the same microsecond run in another order. That changed one of 10 simulated histories, in which riders hedged. So it is held back with the
  new streams, and hedges and retries still take a timer of the loop, in logarithmic time. A timing wheel would round the times as well.

## Result, with the single arrival stream

One generator of a run of 1,000,000 requests/s, old and new in turn, three runs each. The hash of the keys gives it more than an even share.

| gateways | build | generators | its rate | µs per request | bytes |
|---|---|--:|--:|---|--:|
| Answer | Old | 20 | 61,700/s | 9.2, 9.5, 9.3 | 4,030 |
| Answer | New | 10 | 110,000/s | 5.4, 5.0, 4.6 | 1,850 |
| Never answer | Old, two loops | 40 | 36,000/s | 32.3, 32.0, 30.3 | 9,890 |
| Never answer | New | 20 | 61,000/s | 20.3, 17.5, 13.6 | 3,610 |

The new rows have twice the rate per generator that the runner uses. That change and the one of the read-back are held back in the same commit as the streams, since no real run has checked them.

**The rate per generator** can double for riders who rarely retry, where a generator then uses half a core, as before. I first doubled it for a collapse too, on a figure taken with the new streams. With the single stream such a
generator needs 0.8 to 1.2 cores, and collection is 47% of that: its heap of 640 MiB fills in less than the 4 s that a request lives, so every request is copied. That rate must stay 25,000/s until the streams are in use.

**The read-back** has 512 open reads, which at about 9 ms each allow 57,000/s. The held-back window follows the store's capacity, up to 4,096. It does nothing for a store under 57,000 queries/s, which is then the limit.
Only a simulated test checks the window; no real read-back was timed.

**`CachePreload`** was left as it is. For the 3.7 million keys of `--scale 22` it takes 1.8 s of CPU with controls off and 3.1 s with controls on.

## Rejected

| option | why not |
|---|---|
| One clock reading per batch | It would save about 0.1 µs. But an earlier send time hides generator lag, and loosens the check that a read shows every booking acknowledged before `send - age` |
| A client of its own in place of `RpcClient`, with no object per call | It would repeat the logic of timeouts and reconnects. At 25,000/s the collector's threads fell from 13% to 3% of a collapse without it. At 60,000/s they are a third, so it is worth trying next |
| The JIT's default trap limits | 3.2 µs against 3.7 in one run. They were set to 0 because a fault then discards the compiled path; see [jvm-options.md](jvm-options.md) |
| Transparent huge pages | 3.68 µs against 3.71 |

## What remains

With the new streams the path is at 3.7 times its roofline on this machine, and without them at 5 times. Of its profile, 16% is Netty's reader of DATA frames with the delivery inlined in it, 13% the body's check, 12% the history's comparison of bitmaps, 9% the kernel and 8% the request.

## Allocation and collectors, with the new streams

32 EPYC vCPUs whose other cores were busy, on three to six cores of its own; one run each. The first row draws the same arrivals as the last, which identical simulated histories confirm.

| build and collector | answered, 150,000/s | | every attempt times out, 100,000/s | | longest pause |
|---|--:|--:|--:|--:|--:|
| ZGC | 5.05 µs | 1,105 B | 9.03 µs | 1,794 B | |
| Serial, 6 MiB young | 4.40 | 995 | 7.33 | 1,588 | 16 ms |
| The same with huge pages | 4.32 | 997 | 7.19 | 1,595 | 11 ms |
| G1, 16 MiB young, huge pages | 4.37 | 998 | 7.70 | 1,605 | 14 ms |
| Less allocation, G1 | 4.16 | 528 | 7.99 | 877 | 110 ms |
| **Less allocation, ZGC** | 4.26 | 609 | 8.93 | 973 | |

"Less allocation" is four changes, not measured apart: a source draws all arrivals of a block at once, the path is built in a reused buffer, an ordinary DATA frame bypasses Netty's reader, and a retry without a random delay creates no random generator.

Halving the allocation did little for a collapse, against my guess. Its profile is cache misses on state that was last touched a second before: the request, its call, and its stream.
ZGC stays the default although Serial is a fifth cheaper. A generator's pause is added to every latency that it records, and Serial would need a full collection in a long run.
In a whole run of `million-requests`, the generators take 3.8 µs per request with controls on, and about 7 in the collapse.

## The first collection of a collapse

At 1,000,000 requests/s with controls off, seven runs of eight were invalid: a generator fell 0.3 to 1.4 s behind, 4 to 5 s after the fault. I had blamed code that was not yet compiled, and the one valid run
made huge pages look like the cure, although ZGC cannot use them on this host. The generators' logs showed no deoptimization. They showed the first collection of the collapse, in all generators in the same second, moving about 200 MiB each.

`million-requests` with the fault at 10 s, on 32 EPYC vCPUs. A run is invalid from 250 ms on.

| generators | longest lag of each run | their cores |
|---|---|--:|
| ZGC, with 1 GiB touched in advance for its 640 MiB | 258 ms, on a host with busy neighbours | 7.2 |
| The same, with a random soft limit for each, so that they collect at different times | 456 and 89 ms | 6.8–7.0 |
| **G1, 12 MiB young, huge pages** | 159 and 162 ms | 6.8 |
| The same with 14 generators in place of 21 | 310 ms | 5.5 |

G1 was at first used only with controls off, from 100,000 requests/s on, since its pauses count against the 50 ms of a refusal.
It was not enough: three runs of the whole scenario were invalid, for [other causes](million-requests.md#why-the-generators-fell-behind).

# Keeping the generator on schedule

## Problem

A generator that stalls for 30 ms makes the chain look late, and one that falls behind invalidates
the run. It was measured alone, on JDK 25 and 32 cores, against stub gateways that answer at once or
never. Lag is send time less scheduled time. Each figure is one run.

## Findings

**The warm-up did not warm the measured path.** Lag peaked in the first seconds after time zero. The
guess was the history file, but JFR showed deoptimizations: the measured period passed arrivals to
another lambda than the warm-up did, and each capacity poll was a message type that the compiled codec
had never seen. Both periods now run one class, and the warm-up polls capacity every 5 ms. At 50,000
requests/s per generator, deoptimizations of the riders' thread in a 5 s period fell from 17 to 0. The
worst lag fell from 43 ms to 7 ms, but the host's load and the poll period also changed in between.

**Heap headroom.** 22,500 requests/s against silent gateways keeps 90,000 attempts open.

| ZGC soft maximum | collector CPU over the run | worst lag | peak RSS |
|---|---|---|---|
| 256 MiB | 8.3 s | 23 ms | 490 MiB |
| 640 MiB | 1.7 s | not comparable: busy host | 750 MiB |
| 1 GiB | 1.0 s | 7 ms | 1,140 MiB |

On a host with more runnable threads than cores, the same load lagged by 0.6 to 1.6 s with every heap
size. Its resends need most of a core, hence one generator per 25,000 requests/s.

**More generators are not safer.** At 450,000 requests/s against eight answering gateways, before the
warm-up fix:

| generators | cores | worst lag |
|---|---|---|
| 18 | 18.6 | 822 ms, with timeouts and resends |
| 9 | 7.6 | 99 ms |

Each generator pays for its own compilation and for a system call per gateway per poll, whatever its
rate. Runs whose riders rarely resend therefore use one per 50,000 requests/s.

**File and pipe writes** go through a queue to another thread. This was a precaution, since the store
syncs to the same file system; a stall there was not measured.

## A hot key, and HTTP/1.1 retries

Two loads made runs invalid on 32 cores. Each figure is one run, with controls off.

**A surge to 168,000 requests/s, half of them for one key.** A key's attempts must share one history, so one thread had to send
96,000 requests/s and their retries. It fell 468 ms behind within 7 s. That generator now runs four event loops, which
deal out the reads and lock the history: the worst lag was 17 ms. Moving only the sockets to other threads was rejected,
since the lag of those threads would have been blamed on the chain.

**HTTP/1.1 riders that time out at 45,000 requests/s** hold 180,000 connections. One loopback address has 28,000 ports for
each gateway, and the generators' rate fell below 5,000/s within 3 s. Riders now connect from 254 addresses, and a generator
takes 4,000 requests/s instead of 5,000, which stays below 20,000 file descriptors. It has two loops, since one cannot open 16,000
connections a second. The three changes were measured together: the worst lag in a full collapse was 60 ms, with the host 86% busy.

# Uniform latency on a busy host

## Problem

`uniform-latency` loses nothing in simulation. On real processes on one busy host it lost up to 350,000 requests, nearly all
by timeout. A single good run without `failover` had suggested that hedges were the cause.

## Causes

1. **Replies that were on time were discarded.** With `failover` a rider sends a deadline that is one round trip shorter
   than its timeout. The HTTP/2 client reset the stream at that deadline. As the host slowed, the round trip grew and the reset
   came sooner. The sign was a median latency that stayed near 680 ms while three quarters of all requests timed out at
   1 s. The simulation has no streams, so it could not show this.
2. **Gateways copied every open request.** A young generation of 16 MiB filled in less time than a delayed request lives.
   A flight recording showed 1.34 s of pauses in 7 s, the longest 172 ms. Busy gateways now get 192 MiB.
3. **Ejections moved load onto saturated siblings.** Each gateway ejected the first four booking nodes whose pings showed the
   delay, and one gateway got almost no requests for a second. Latency must now stand out for 50 ms, and sheds do not count.
4. **Adding a pending call searched a list.** Shortened deadlines are out of order, and the search was a gateway's hottest
   method, with 9% of its samples. It now takes at most eight steps.

## Result

Lost requests at full scale, without a profiler. The hosts are AMD EPYC virtual machines, and the builds ran alternately. Most runs
that lost thousands are invalid, because a generator fell behind.

| build | 8 cores, about 80% busy | 5 faster cores, about 92% busy |
|---|---|---|
| Before | 13,718; 123,120; 141,151; 233,767 | 2,380; 187,918; 242,406 |
| Before, without `failover` | 314,972 | |
| Cause 3 removed | 4,294; 105,828 | |
| Causes 3 and 4 removed | 168,966 | 53,344 |
| Cause 2 too | 12,574; 13,162; 48,180 | 201,544; 210,804; 369,334 |
| Cause 1 too | 56; 333; 72,606 | 7,298; 202,032; 217,618 |
| The last two builds, without `failover` | 0; 7,570; 16,765 | 0; 2,967; 11,716 |

It is not solved. In the remaining bad runs the generator falls 0.6 to 1.1 s behind. In the one that was traced, that began
in the first second, before any resend, and most of the loss is late answers. Rider failover probably costs the generator
CPU that it no longer has; one profile showed no single hot method. At scale 0.2 on three cores the hosts were out of CPU
and lost 0 and 1,559, so the collapse did not reproduce there.

## What fills the host

One run each, at full scale on 8 cores of a shared machine. The fault lasted 10 s. Every run that lost requests is invalid, since a generator fell behind.

| controls | cores busy before the fault | lost |
|---|--:|--:|
| `off` | about 65% | 0 |
| `on-without-failover` | about 60% | 0 |
| `on`, at e764e88 (two runs) | about 70% to 78% | 529,274; 537,194 |
| The same, with compiler threads at nice 19 | about 70% | 454,962 |
| `on`, at f50008b, which hedges every attempt after the same delay | about 72% | 191,672 |
| The same, with compiler threads at nice 19 | about 68% | 93,060 |

Two loads begin with the fault. The gateways' CPU rises by about two cores for a second, with controls off too, and in a profile with controls on
the optimizing compiler had 37% of the host. And an answer takes longer than the hedge delay, so riders hedge every request. The runs without
failover had more headroom, so they do not isolate the hedges. The options were `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=19`; two
single runs are too few to adopt them.

## The compiler took the event loops' CPU

A quarter of the chain on two cores shows the same: one gateway, two booking nodes, four cache nodes and one shard at `--scale 0.25`, about 67% busy before the fault. `off` and `on-without-failover` lost nothing.
CPU time by thread, and the JIT's log, gave two causes.

1. The first delayed message loaded classes of `NetworkFaults`, which discarded the gateway's whole compiled request path, with controls off too. `SelfWarmUp` now runs delayed links.
2. Hedges make the retry paths hot. The optimizing compilers of the gateway, the booking nodes and the generator then took 0.6 to 1 core for six seconds, while all event loops needed about 1.1. Answers passed
   600 ms, which brings a second hedge. Giving these threads `SCHED_IDLE` after the warm-up was tried, and undone.

| build | lost with `on` |
|---|---|
| Before | 54,454 (invalid); 34,940 (invalid, with the JIT's log) |
| Cause 1 removed | 10,264; 24,984 (invalid) |
| Also `SCHED_IDLE` | 0; 0 (invalid); 409 and 1,659 (invalid, with a script that set the priority and sampled threads on the same cores) |

The invalid runs of the last row had a full host, and the others a late generator. The full scale was not repeated.

**Tests.** `SelfWarmUpTest.loadsTheClassesOfDelayedLinks`.

**Why it was undone.** A model tester found a priority inversion. A compiler thread holds locks of the JVM, so on full cores event loops waited for it for up to 867 ms, in four of four runs.
The harness itself then paused nodes and generators, which is worse than the loss. The second cause therefore remains, and has no test, since it needs a full host.

**Still open.** Hedges double the attempts, so a gateway with little spare CPU loses requests that `off` serves: 3,808 in 4 s at 80% of its limit, simulated. A rider sees only its own silence, so it cannot tell
uniform latency from a stopped gateway, where the same hedges save every request. `AvoidableLossTest.uniformLatencyOnABusyGatewayLosesNoMoreThanWithoutControls` is expected to fail.

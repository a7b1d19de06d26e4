# Where the time goes

The main job at full size, before any work on its speed. Add a section after each large change.

## Method

```sh
benchmarks/profile-run off ./marisol run --controls off,on
benchmarks/profile-run on ./marisol run --controls on,off
```

The profiler reads `/proc` for every thread of one run's nodes and generators, five times a second. A process stands for a machine. It has
*finished* a phase when it has used 95% of the CPU that it uses in that phase. In a phase of fixed length that is 95% of the length, so only the
spread means anything there. *Kernel* is an event loop's system time, which is sending, receiving and polling, and for a replica also writing.
*Disk* is the share of samples in which a thread was in uninterruptible sleep. The figures cover whole phases, since at 45,000 requests/s the last process
finishes at most 0.8 s after the 90% mark.

## 0.4.0 at 45,000 requests/s

A quiet virtual machine with 32 AMD EPYC vCPUs and JDK 25. The two runs go side by side, on 16 cores each, with 43 nodes and 2 generators each. Six
commands took **129.3 to 132.6 s**, and all gave both verdicts. **The limit is 95 s:** the scenario's own clock, which is 20 s before the fault, 5 s of fault,
the 60 s recovery window and 10 s to confirm the goodput. The CPU of everything outside that period is about 400 core seconds for both runs, or 13 s on 32 cores,
but nearly all of it is class loading and compiling, which is no physical need. So the job takes 1.37 times its limit.

Controls off, which ends last. Times are the range of three runs, and cores are their median.

| phase | seconds | half finished | 90% | last | Java code | kernel | JIT | collector | other threads | waiting for a core | disk | why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Launcher, scenario | 1.6–1.8 | | | | | | | | | | | One process |
| Start, elections | 5.5–7.6 | 4.5–5.9 | 5.1–7.2 | 5.4–7.5 | 2.3 | 0.2 | 4.9 | 0.2 | 5.2 | 7.4 | 0 | More work: a gateway also runs its overload warm-up |
| Warm-up | 15.0 | 12.4–12.8 | 12.7–12.8 | 13.4–13.5 | 3.3 | 1.0 | 3.2 | 0.05 | 0.07 | 3.5 | 0.2 | A replica, in all three. Not traced |
| Preload | 0.3–0.5 | 0.1–0.3 | 0.1–0.4 | 0.1–0.4 | 0.9 | 0.2 | 0.3 | 0.8 | 0.8 | 0.8 | 0 | No tail |
| Measured | 99.4–99.5 | 92.7–93.2 | 93.5–95.1 | 93.5–95.3 | 3.5 | 0.6 | 0.2 | 1.4 | 0.04 | 1.4 | 0.1 | No tail. The last riders' retries add 4 s to the 95 |
| Drain | 2.0–2.3 | 0.8–1.1 | 1.7–2.2 | 1.9–2.2 | 2.0 | 1.0 | 0.4 | 0.4 | 0.06 | 1.4 | 0.2 | A cache node, in all three. Probably its feed traffic, which never ends |
| Read-back | 1.7 | 0.8–1.3 | 1.7 | 1.7 | 1.1 | 0.9 | 2.0 | 0.2 | 1.7 | 0.8 | 0 | A gateway, in all three. The 2 cores of JIT are code that has not run before |
| Check, report | 4.2–4.4 | | | | | | | | | | | One process |

With controls on, the measured period takes 95.3 s, the drain 1.2 and the read-back 1.0 to 1.3.

**Only the start is bound by CPU** (13 of 16 cores busy, and 7 threads waiting for one). The warm-up uses half of its cores and follows a fixed plan of
steps. No phase has a long tail. So most of the 35 s above the limit are coordination: the warm-up's plan, the poll intervals of the drain, and a check that
starts only when both runs have ended.

Cores in the measured period, as the median of three runs:

| tier | processes | on: Java code | kernel | collector | off: Java code | kernel | collector | a process's idle share, on and off |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Generators | 2 | 0.26 | 0.12 | 0.01 | 0.51 | 0.06 | 0.10 | 78%, 68% |
| Gateways | 4 | 0.39 | 0.13 | 0.00 | 1.44 | 0.04 | 0.93 | 84%, 38% |
| Booking | 8 | 0.57 | 0.10 | 0.00 | 0.62 | 0.11 | 0.30 | 89%, 83% |
| Cache | 16 | 0.44 | 0.08 | 0.00 | 0.43 | 0.15 | 0.00 | 95%, 94% |
| Store | 15 | 0.70 | 0.33 | 0.00 | 0.55 | 0.22 | 0.01 | 88%, 90% |

Idle loops wait for their next poll period or for a service time to pass.

| one request, before the trigger | typical | slowest 1% | limit |
|---|--:|--:|--:|
| Controls on | 2.9–3.1 ms | 20.2–21.0 ms | About 0.1 ms for a near-cache hit: four crossings of loopback |
| Controls off | 6.2–6.5 ms | 20.5–21.4 ms | About 0.15 ms: six crossings |

The limits are estimates at 25 µs a crossing. A typical request waits for the loops' poll periods, which trade latency for CPU ([event-loop-batching.md](event-loop-batching.md)).
The slowest 1% are misses and bookings, which pay the store's service time and about 2 ms of its queue; the slowest 1% of hits take 8 to 10 ms.

## 0.4.0 at its limit, 270,000 requests/s

`--scale 6 --set recovery_window=15s`, one control set at a time on all 32 cores, three runs each. All six were valid. The measured period is
90 s. The commands took 120.8 to 121.8 s with controls on, and 131.7 to 137.4 s with controls off, where the read-back takes 7.5 to 7.9 s.

| tier | on: cores of Java code | kernel | µs per request | off: Java code | kernel | collector | µs per request |
|---|--:|--:|--:|--:|--:|--:|--:|
| Generators (6 on, 11 off) | 1.51 | 0.30 | 7.1 | 2.17 | 0.27 | 0.31 | 10.9 |
| Gateways (4) | 0.77 | 0.50 | 4.8 | 1.79 | 0.14 | 1.44 | 12.7 |
| Booking (8) | 1.29 | 0.35 | 6.5 | 1.23 | 0.21 | 0.92 | 9.4 |
| Cache (16) | 0.37 | 0.04 | 2.1 | 0.50 | 0.08 | 0.01 | 2.5 |
| Store (15) | 0.69 | 0.97 | 7.6 | 0.60 | 0.45 | 0.06 | 5.5 |

Per request includes the JIT, the collector and the other threads. The off column averages 20 healthy seconds and 70 collapsed ones.

- The host is at most 44% busy with controls on and 62% with controls off. **The limit is single threads, not the machine.** Over the whole period a collapsed
  gateway's one loop is 84% busy, 43% of that in serial collection, so it is about saturated in the collapse. A generator lags by 36 to 48 ms.
- At these costs, 1,000,000 requests/s would need 28 cores with controls on and 41 with controls off.
- The store spends more time in the kernel than in Java, and a further 1.0 thread waits for the disk. It is the dearest tier with controls on, although it sees a tenth of the requests.
- The collapse holds 29 to 31 GiB at its end, against 5.9 with controls on.

## What to do, in order

1. Make a waiting attempt small and flat in gateways, booking nodes and generators: the collector takes 2.7 of the collapse's 11 cores.
2. Make the generator cheaper. It costs more than the gateway that it loads.
3. Give a gateway several loops.
4. Batch the store's writes and syncs at high rates.
5. For the default job's wall time: end the warm-up when compiling ends, and check each run as soon as it has ended.

## With the cheaper generator (9977eba6)

The default job on the same kind of machine, alternating with 0.4.0, three runs each. All six gave both verdicts, and controls on lost nothing.

| | 0.4.0 | 9977eba6 |
|---|--:|--:|
| Whole command, against a limit of 95 s | 129.5–135.3 s | 130.3–132.1 s |
| Start: half, 90% and all processes finished, medians | 4.5, 5.4, 5.6 s | 5.0, 5.9, 5.9 s |
| Warm-up; drain; read-back, medians | 15.0; 2.1; 1.7 s | 15.0; 2.0; 1.7 s |
| Generators' cores of Java code, controls off | 0.57–0.59 | 0.33–0.35 |
| Gateways' cores of Java code, and of collection, controls off | 1.39–1.55, 0.93–1.35 | 1.39–1.53, 1.03–1.16 |
| Typical request, and slowest 1%, controls on | 3.0–3.2, 20.5–21.6 ms | 2.8, 20.4–20.5 ms |

Only the generators' cost changed clearly. The order of the work above stands.

## With flat waiting state, the edge cache and the new warm-up (10c7439c)

The default job on 32 EPYC vCPUs, alternating with 0.4.0, three runs each. All six gave both verdicts, and controls on lost nothing.

| | 0.4.0 | 10c7439c |
|---|--:|--:|
| Whole command, against a limit of 95 s | 130.0–132.9 s | 116.4–117.5 s |
| Start | 5.7–7.0 | 3.1–3.3 |
| Warm-up | 15.0 | 7.9–8.0 |
| Measured | 99.3–99.5 | 96.4 |
| Drain; read-back | 2.1–3.1; 1.7–1.9 | 2.0; 1.2–1.4 |
| CPU of the whole command | 1,501–1,639 s | 1,145–1,197 s |
| Nodes in the collapse, at 90 s | 5.2–5.9 cores, 20.8–22.0 GiB | 3.0–3.3 cores, 6.6 GiB |
| Nodes before the trigger, controls on | 67–72 µs per request | 67–70 µs |
| Slowest 1% before the trigger, controls on | 20.6–21.4 ms | 19.6–19.7 ms |

**At 45,000 requests/s a healthy request is no cheaper.** Its cost is the wake-ups of 43 lightly loaded processes, which none of these changes touched. The gains are in the collapse, and at high rates.

In the measured period with controls off, Java code fell from 3.3–3.6 cores to 2.6–2.8, and collection from 1.3–2.0 to 0.1. [million-requests.md](million-requests.md) has the profile at 1,000,000 requests/s.

## With generators that keep their schedule

`million-requests` on 32 EPYC vCPUs, one run each, in cores. Controls off is from 30 to 40 s, and controls on from 5 to 10 s. A loop's time includes its system calls.

| tier | on: loops | waiting for a core | collector | off: loops | waiting for a core | collector | longest pause, off |
|---|--:|--:|--:|--:|--:|--:|--:|
| Generators (11 on with ZGC, 21 off) | 3.3 | 0.4 | 0.1 | 5.9 | 2.4 | 1.5 | 30 ms |
| Gateways | 3.4 | 0.2 | 0.0 | 7.4 | 0.1 | 0.5 | 69 ms |
| Booking | 1.6 | 0.3 | 0.0 | 3.5 | 0.5 | 1.8 | 90 ms |
| Cache | 0.4 | 0.2 | 0.0 | 0.7 | 0.7 | 0.0 | 3 ms |
| Store | 1.2 | 0.7 | 0.0 | 2.1 | 2.1 | 0.2 | 23 ms |

21 cores are idle with controls on, and 7 with controls off. The limit of the collapse is the eight loops of the gateways.

The default job, in turn with 0.4.0. There was time for only two runs of 0.4.0 and one of the new build. The last column is a run on another machine, shortly before one pass of 0.5 s left the warm-up.

| | 0.4.0 | new | another machine |
|---|--:|--:|--:|
| Whole command, against a target of 115 s | 134.5, 130.4 s | 117.3 s | 115.9 s |
| Launcher and start | 9.6, 7.2 | 4.6 | 4.4 |
| Warm-up | 16.1, 15.0 | 9.6 | 8.4 |
| Preload and measured period | 100.0, 99.8 | 96.7 | 96.7 |
| Drain; read-back | 3.0, 2.1; 1.9, 2.1 | 2.0; 1.5 | 2.0; 1.5 |
| Check and report | 3.9, 4.2 | 2.9 | 2.9 |
| Nodes in the collapse: cores at 60 s; GiB at 90 s | 6.5, 5.5; 20.6, 21.6 | 3.3; 6.6 | 3.2; 6.6 |

So the target is missed by 1 to 2 s, and a collapse still takes 0.55 of the CPU of 0.4.0, against a target of 0.3. A fourth run, whose vCPUs waited 1,524 s for their host, took 139 s. With controls on it lost 14,915 requests and broke `shed_latency`.

An AOT cache for the launcher was tried and not kept. It saved 0.3 s of a `check` and nothing of `--version`, and training it took 12 s on two cores.
The two drains each wait 0.6 s only for the nodes' next samples. Sampling on command would save about 1 s, but changes the timing of every simulation.

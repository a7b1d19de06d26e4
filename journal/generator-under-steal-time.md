# A generator lags on a machine with steal time

## The question for a cluster

Seven of eleven runs of `national-release` on virtual machines were invalid, each because one generator fell over 250 ms behind. Such a generator needs half a core, and its host of eight still had over two.
No local machine has such steal time, so only virtual machines can show:

1. Does the hypervisor stop a whole machine or single cores, and for how long? Does it treat a core that sleeps worse than one that spins?
2. Is the lag a shortage of one thread's CPU, or the collector's pauses, whose threads must wake each other on other cores?

About one machine in four is badly affected at a time, so this takes 12 machines of 8 cores for five minutes.

The first probes showed that a core which never sleeps loses little. That leaves a third question, for 16 machines and four minutes:

3. Does it help if the generator's loop spins, or if threads of idle priority keep all cores from sleeping? Or is the gain lost once every core does so?

## What steal time is on these machines

On each of 12 machines, five generators ran side by side for 90 and 100 s against gateways that never answer. Small C programs recorded every gap of over 8 ms in a thread that spins and in threads that sleep.

- **It is mostly a wait after a wake-up.** In the 87 half-seconds in which a machine lost over 40%, it lost 45% on average. The core of the spinning thread lost 17%, and the best of the others 40%. A sleeping thread waited for up to 92 ms.
- **A pause of the collector pays that wait several times.** G1's young collections take 5 ms, and took up to 85 ms; Serial's up to 115. The loop wakes the VM's thread, which wakes a worker for each phase, and at last wakes the loop.
- A generator that is behind allocates faster, and so collects more often. Once a pause is longer than what the loop gains between two, the lag grows without a bound, at any spare CPU. That is my explanation of the lag of 2 s; these probes never lost enough to show it.

| generator, on the worst machine (1.6 cores of steal time on average) | longest lag | requests over 50 ms late |
|---|--:|--:|
| G1, as released | 189 ms | 1.44% |
| G1, all threads on one core | 173 ms | 1.32% |
| Serial | 154 ms | 0.76% |
| G1, at 38% of the rate | 103 ms | 0.52% |
| ZGC | 132 ms | 0.43% |

On another machine the generator on one core fell 1,332 ms behind, since it could not leave a busy core.

The 16 machines for the third question had no steal time at all, so they showed only the costs. In the worst 1% of tenths of a second the lag was 16 ms with G1, 13 with G1 and a spinning loop, 9 with ZGC, and 4 with ZGC and a spinning loop.

So I modelled the wait locally: a preloaded library delays each thread that has waited for over 0.2 ms, by 15 ms on average. One generator, 35,000 requests/s that all time out, one run each. The model is harsher on G1 than the machines were.

| collector | loop | longest lag | requests over 50 ms late |
|---|---|--:|--:|
| G1 | Sleeps | 8,462 ms, and growing | 100% |
| G1 | Spins | 8,781 ms, and growing | 100% |
| ZGC | Sleeps | 125 ms | 2.6% |
| ZGC | Spins | 5 ms | 0 |

## Decision

On a load host, a generator uses ZGC. From 100,000 requests/s on its loop also spins between its polls, if the loops take at most 65% of the host's cores. The checker's limits are unchanged, and count the spinning as use.
Generators that share a host with nodes are unchanged: there a spinning loop would take a node's core, and [ZGC fell behind](generator-request-path.md#the-first-collection-of-a-collapse) for lack of CPU.

**Cost.** A load host shows 3 to 5 busy cores where it needs 1 to 3, so its CPU no longer measures the generators' work.

| option | result |
|---|---|
| Up to four light generators on each load host, as before | Removed. It lowers the lag by under half, and each generator holds its requests for longer to fill a packet |
| 60,000 requests/s for a spinning generator, 4 a host in a collapse | With controls on the longest lag was 70 ms. With controls off it was 852 ms, at the peak of the refreshes, on a host where even the spinning cores lost a quarter. That is a plain shortage of one thread's CPU, so the rate is the usual 50,000 again |
| Threads of idle priority that keep every core of every host awake | Switched every 4 s in a run on 24 machines. The three worst hosts' steal time fell from 4.7, 3.5 and 2.6 cores to 2.2, 0.7 and 0.7, but the quiet ones' rose from 0.2 to between 0.4 and 0.7. The hit ratio and the store's load did not visibly improve, a request took 19 µs of CPU against 14.5, and it would burn a container's quota. Not built |
| Moving a slow generator's riders to another host | Not tried. One clock must see all attempts on a key, or the staleness check would depend on the hosts' clocks |

**Tests.** `NettyEventLoopTest.parksBetweenPollsUnlessItIsBusyPolling` and `KeyPartitionTest.startsTheSameGeneratorCountOnEachLoadHost`. The runs at full size are in [time-of-national-release.md](time-of-national-release.md).

# The warm-up, and the time around the measured period

## Problem

The default job took 130 s for a scenario of 95 s ([where-the-time-goes.md](where-the-time-goes.md)). At high rates the warm-up was also wrong. It raised the rate whenever the host
was under 75% busy, but one interpreted event loop is saturated long before the host is. At 1,000,000 requests/s with controls off the warm-up itself collapsed the chain, took 129 s, and left
the heaps of the booking nodes full. The measured period then began with a goodput of 64%, and collapsed before its trigger.

At 667,000/s the warm-up survived, but a generator fell 927 ms behind in the collapse. No rider had timed out in the warm-up, so I guessed that this code first ran, interpreted, at four times the rate.

## Design

- **A step is bounded.** A generator skips an arrival while 0.1 s of its arrivals are open. Nothing then times out, so nothing retries. The step repeats while over 5% of its arrivals are skipped.
  That is a direct measure of "the chain carries this rate", where the host's utilization was an indirect one. The rule on utilization stays, for small machines.
- **From 100,000 requests/s on, one step has a timeout of 1 ms** at a twentieth of the rate, for 3 s. Its riders time out, retry and reset their streams.
- **Passes are 0.5 s** instead of 1 s, and the last one at the full rate is 1 s instead of 4 s, or 3 s from 100,000/s on.

The first two went in together, with cheaper nodes, so their gains are not known apart. The next run at 1,000,000/s on a quiet host had a warm-up of 15 s and a valid collapse.

[bounded-warm-up.md](bounded-warm-up.md) has since changed the passes, the repeats and the collapse.

## The other phases

32 EPYC vCPUs. "Before" is the range of three runs of 0.4.0. "After" is two single runs on a host whose neighbours were busy.

| phase | before | after | change |
|---|--:|--:|---|
| Start | 5.5–7.6 s | 4.7, 5.7 | The launcher saves the class archive with each build, which costs the build 6 s. Before, each command trained one beside its starting nodes, and only restarted nodes used it |
| Warm-up | 15.0 | 8.6 (11.7 before the bounded steps) | Above |
| Measured | 99.4 | 96.5 | After the end, a request that has timed out is not retried. It is lost already, and no figure covers that time |
| Drain | 2.0–2.3 | 2.1, 2.4 | It polls every 100 ms for 600 ms without work, not every 600 ms. That gain is used up, since the chain no longer drains during the last retries |
| Check, report | 4.2–4.4 | 6.5, 8.4 | Two runs are checked at once. No gain was seen |

A third run, on a quiet host and with cheaper nodes, took 115.0 s: 1.4 for the launcher, 2.8 for the start, 7.4 for the warm-up, 96.4 measured, 2.0 for the drain, 1.2 for the read-back and 3.5 for the check.
So the slow checks above were the neighbours' doing.

## What is left

- The losses of the first measured seconds at high rates were [not the warm-up's doing](million-requests.md#the-first-seconds-with-controls-on). With controls off, a real collapse has since replaced the step with a timeout of 1 ms.
- **The check of the collapsed run** is two threads for 17 million attempts, since it has one for each generator. 18% is decoding, 22% the exemptions of the failures near the fault, and 11% page faults of the growing heap.
- **Generators and the launcher have no class archive,** since ZGC and heaps over 32 GiB cannot use one that has compressed pointers. A generator's start takes about 4 s of CPU, and a node's 0.7 to 2.
- The archive's training starts each node but elects no leader and serves no booking, so replicas still load much of their code from the jars.

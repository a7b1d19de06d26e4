# Simulation speed

## Problem

`cache-restart` with controls on is 96 s and 4.3 million requests. The goal was five times real
time on one core, or 4.4 µs a request. The first version took 21.7 s before checking.

All figures are from a 32-core AMD EPYC virtual machine on JDK 25, mostly while other builds ran.
Repeats differed by up to 45%, so variants ran side by side and were compared by thread CPU time.
Treat gains under 5% as unproven.

## What was tried

| change | alone | kept |
|---|---|---|
| Timing wheel with 1 µs slots for near events, in place of one binary heap (18% of samples) | 14.2 s to 12.0 s, one run each | yes |
| Pending calls indexed by the low bits of their id, in place of a general hash map | a collapse: 14.9 and 15.0 s to 12.7 and 13.4 s | yes |
| A cache entry replays the feed when stored, not at its first read | 6% of samples gone; not timed alone | yes: it also turned hits into misses |
| Written `equals` and `hashCode` for Raft members (4% of samples) | 11.5, 15.8, 16.8 s to 11.1, 16.2, 15.5 s: within noise | yes |
| The history writer compares an unsold key's bitmap in one step | to 11.7, 15.3, 15.9 s: within noise | yes |
| A cache keeps LRU order only once half full | to 11.1, 14.9, 14.7 s, about 5% | yes |
| Transparent huge pages | no gain, twice | no |
| Compact object headers | 11.9, 14.0, 13.9 s against 11.1, 14.9, 14.7 s | no |
| `-XX:MaxNewSize=256m` | 20.3 s to 19.0 s | no: untested with a sweep's 32 threads, which share the young generation |

The call table and the last three code changes leave the history identical, which the seed makes easy to check.

The wheel needs no comparison because time is rounded up to whole microseconds, so a slot is a FIFO
list. Exact times with a sorted list per slot were rejected unbuilt: a resumed process releases
thousands of events at one instant, and insertion would be quadratic.

A wrong guess: that the scheduler would dominate. After the wheel it is about 5% of samples. The rest
is flat, and led by lookups that miss the CPU cache: cache entries, the popularity sketch and the
history's bitmaps, all spread over 168,000 keys.

## Result

Alone on the machine, one run: 17.8 s to simulate and 1.3 s to check, 5.0 times real time with no
margin. A collapse is far slower, since retries make up to 16 gateway calls of each request: at scale
0.2 the run with controls off takes about 22 s, and at full scale about 1.5 s per collapsed second
before the changes above.

## On exactly one core

That run was not pinned, so the JIT compilers had other cores. Later the whole command was timed under `taskset`,
with start-up, compilation, checking and the report. The target is missed: 37 to 44 s, or 2.2 to 2.6 times real time.
Unpinned it took 23.5 to 29.7 s. The host was slower that hour: an earlier build took 36.6 s pinned, too.

C2 alone takes about 10 s of the pinned core, and page faults in a young generation of several GiB take 4 s. So JVM
options were tried, side by side on separate cores:

| options | controls on, 1 core | controls on, 4 cores | off at scale 0.2, 4 cores |
|---|---|---|---|
| None | 44.0, 44.3, 44.3 s | 23.5, 27.2, 29.7 s | 33.6 s |
| A: huge pages, 128 MiB young, tenuring threshold 1, no speculative traps, less inlining | 25.9, 32.7, 36.4 s | 21.0, 25.9, 28.2 s | 40.0 s |
| None, in a second round | 37.1 s | | 40.8 s |
| A without the two heap options | 33.7, 41.3, 49.0 s | | 43.4 s |
| C1 only, with huge pages and 64 MiB young | 40.7 s | | |

Less inlining cut C2's time to a third. Huge pages without a small heap cost up to 14 s of kernel time. The launcher
uses none of these: the default command spends most of its time with controls off, which they slow down. On one core
with controls on, `MARISOL_JAVA_OPTS` can set A:

```
-XX:+UseTransparentHugePages -Xmn128m -XX:MaxTenuringThreshold=1 -XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0 -XX:FreqInlineSize=70 -XX:InlineSmallCode=700
```

The profile has no method above 7%. Lookups by key, in the caches, the popularity sketch and the history's bitmaps,
are a quarter of it together, so removing all of them would still not reach the target.

## A timer for each request

Independent riders set a hedge timer for every request, and the heap of distant events became 16% of the samples. A cache restart
with controls on, 40 s at full scale, was run side by side on a busy host, once each:

| change | wall | CPU |
|---|--:|--:|
| Before | 22.2 s | 35.6 s |
| Distant events in one list per 4 ms, where cancelled ones are dropped. The history is identical | 20.0 s | 33.3 s |
| And `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 20.2 s | 25.0 s |
| Or 60 and 700 | 20.8 s | 24.1 s |

With controls off at scale 0.2, less inlining alone took 41.2 s of CPU against 49.3, so the launcher now uses it; the earlier slowdown
came with other options. Huge pages, a smaller young generation and compact headers gained 5% or less. That is 0.70 of the CPU, and the target was 0.5.

## With CPU charged

The aim was a third of the CPU of 0.4.0, which charged none, and a collapse at 45,000 requests/s in 2 GiB of heap. The host was busy throughout, and the same run varied by 40% between minutes.
So variants ran side by side, and gains under 5% are unproven.

### Roofline

`cache-restart` with controls on has 4.3 million requests and 19 million events. A bare timing wheel runs 15 million a second, which is 1.3 s of the 60 that the command took.
The scheduler is therefore not the bound. A request allocates 2.4 KB, and visits the riders and up to four of 43 nodes, whose state is far larger than a core's 1 MiB of cache.
The profile's leading lines are all first reads of an object: a cache row, a popularity counter, a frame. At 100 ns each, the 8 to 11 µs of a request are the time of about 100 cache misses.

| share of the process | controls on | off, at a fifth of the size |
|---|--:|--:|
| Scheduler, network and CPU meter, before the changes below | 16% | 12% |
| Riders, history, event log and checker | about 14% | about 5% |
| Service code | about 44% | about 28% |
| JIT compilers | 22% | 10% |
| Collector | 4% | 45% |

Even a free simulator would thus save under a third. The first run in a JVM also executes profiling code: one small run took 11.6 s, 6.1 s and then 3.3 to 4.7 s when repeated in one process.

### Changes

| change | alone | kept |
|---|---|---|
| One event for the frames of one write, in place of one for each frame and three queues. Distant events in a table in place of a hash map. One object meters a connection | A small collapse: 2.8 million events to 1.5, and 3.6 s to 3.3. Eight other small runs: from 20% faster to 6% slower. All nine records are identical | yes |
| Huge pages | 82.2 s to 69.5 s | yes, for commands that simulate |
| A young generation of 256 MiB | 82.2 s to 79.8 s, and 4.2 GiB resident to 0.6. With huge pages, 64.6 s | yes, for `run --simulate` |
| Both, with controls off at a fifth of the size | 62.1 s to 61.5 s, and 4.3 GiB to 1.5 | |
| Trap limits of 0; still less inlining; compact headers with 64 MiB; later C2 compilation | Each 3% to 15% slower than those two options alone | no |
| The repeat of an expected collapse with lower CPU costs ends once a busy store has sustained it for 8 s | 85.0 s to 57.8 s, at a fifth of the size | yes |

Huge pages had gained nothing twice before, and then cost kernel time. They were retried because the profile showed memory latency, which page-table walks in a virtual machine add to.

The repeat stops on an inference, which the first run does not. It needs the store to be half busy in each of those seconds, since a collapse that only the CPU sustains can still end with lower costs.

Two more options were not built. Riders that send in batches, as real generators do, would remove about half of the events, for an estimated 5%, and would change every seeded result.
A written codec for the event log's samples would save about 9% of a nearly idle run, and would be a second definition of that format.

### Result

Each pair ran side by side, and includes the changes to the services. The aim of 0.33 is missed.

| `run cache-restart --simulate` | 0.4.0 | now | ratio |
|---|--:|--:|--:|
| Controls on | 75 s | 52 s | 0.68 |
| Controls off, now with its repeat and in 2 GiB of heap | 332 s and 11 GiB | 213 s | 0.64 |
| Both, at a fifth of the size, twice | 105 and 116 s | 78 and 76 s | 0.74 and 0.65 |

At the height of the collapse 1.25 GB is live, and half of it is 7.3 million queued requests of 88 bytes.

### A second look

`run --simulate --scale 0.2` on two cores, in turn with 0.4.0, took 63, 54 and 60 s of CPU against 90, 86 and 83. That is 0.68. Nothing was changed, since no profile showed a step toward 0.33:

| profile | leading classes |
|---|---|
| Controls on, full size | The cache's table and rows 12%, the popularity sketch 5%, the history's writer 5%, the event queue 4% |
| Controls off, a fifth | The pending calls 13%, simulated connections 7%, the event queue 5% |
| One row of the sweep with controls on: 180 runs, 960 s of CPU | The event queue 6%, the amplification limiter's scan 6%, the polling loop 5%, the cache's table 5% |

No line has over 5.2%. Compressed pointers, which the launcher's heap limit turns off on a large machine, saved 4% with controls on and nothing with controls off. Compact headers and the serial collector were within the noise.

# Switching controls in a collapse

## Problem

Controls were fixed when a node started, so the testbed showed prevention and never a recovery. The goal was 90% goodput
within 3 s of a switch, and within 10 s from an empty cache.

## What a switch replaces

- **Rebuild the whole node and drop its work.** This is a restart by another name: any switch, even to the same settings,
  would empty the queues and get credit for it. Not built.
- **Give every control a mode.** Coalescing, failover and the near cache change a service's structure, and each new control
  would need a transition of its own. Not built.
- **Keep the resources, and replace the stateless services.** The stage, its queue and the static pool outlast a switch.
  A gateway or booking service is built anew, and the old one finishes its requests. `ScopedEnvironment` then ends its
  timers and connections, so no service needs a stop method. Chosen. A test checks that an irrelevant switch leaves the chain collapsed.

## Recovery on real processes

The simulation recovers from `store-slowdown` at once, since computation is free there. Real processes did not. Seconds
from the switch, one run each, with seed 11 on four hosts of 8 cores:

| step | `store-slowdown` | `surge` |
|---|---|---|
| Every queue kept | 2.8 | 5.8 |
| A pool that admission replaces refuses its queue | 1.6 | over 6 (invalid run) |
| Gateways use ZGC | not run | 4.3 |
| Warm up under `on` as well; reverted | not run | about 3.8 (invalid run) |

Other changes to the chain landed between the first two rows, the near cache among them. The invalid runs had a generator
that fell behind during the surge, so their times are read from the timeline.

With every queue kept, the old booking services sent 130,000 to 300,000 retries a second for abandoned requests. Refusing
the pool's queue cut that to about 5,000.

A collapsed gateway holds its abandoned requests for 10 s or more, and spent 50% to 65% of its time in young collections
that copied them. Only runs that switch get ZGC, so that `off` and `on` keep one collector for their CPU figures.

A wrong guess: the rest of the delay in `surge` was the JIT compiling the controls for the first time. Compiling them in
the warm-up gained about half a second in one run, doubled the warm-up, and is nothing that an operator has. It was not kept.

## Three causes of a slow switch

At that point `surge` took 4.8 s. On one machine with 32 cores, one run of `cache-restart` was invalid, and the other had 2,676
late refusals after its recovery. Steps of 100 ms in the history, and the JIT's log, showed why. Each figure is one run on a busy
machine at scale 0.4 or 0.5, unless it says otherwise.

**Refusing the queue at once.** Each booking node held 920,000 requests, nearly all abandoned, and sent their refusals in one
iteration. A gateway with 400,000 of its own did not poll for 1.5 s. The pool now refuses 32 every 2 ms, newest first. Pacing the
queue alone took the switch from 1.35 to 0.65 s, and the recovery from 2.2 to 1.4 s. Pacing the old service's retries as well
spread the riders' resends over their timeout, and `shed_latency` passed in the next two runs.

**Recompilation.** Only a backlog made a socket use Netty's pooled allocator. Loading its buffer class invalidated the whole
compiled reply path, and C2 needed 300 ms for each of four large methods. So did each lambda that ran for the first time. The
wrong guess above was therefore half right: the controls' own compilation was not the cost, the loss of the rest was.

| attempt | result |
|---|---|
| Warm the new controls up just before the switch | The switch took 0.8 s instead of 0.25, and refusals were still late. Not kept |
| Warm them up at start | The reply path was still discarded |
| One unpooled allocator, and a warm-up at start that includes a stall, a backlog and sheds | No method is invalidated by class loading. Kept |
| Nine lambdas that end an unsent call become two shared methods, which the warm-up runs | A gateway at 202,000 requests/s had no deoptimization and no late refusal, against about 225,000 before. A fix to the riders' stream resets landed in between |

**Abandoned requests in socket buffers.** In `surge` the gateways are out of CPU, and Linux grows each connection's buffers to
megabytes. After the switch a gateway read a million expired requests, at 220,000 a second: 5.3 s at full scale on six hosts,
with both fixes above. Each end now has a fixed buffer of 128 KiB, and a rider's client does not write a call that has timed out.

Generators were also at 97% of a core in the first second, so a run that switches gets one for each 12,500 requests/s.
With all of this, at full scale on one machine, three seeds of `surge` recovered within 0.7 s and three of `cache-restart` within 0.1 s.

## Two more, found at full scale

On hosts with 8 cores, `cold-cache` had gone from 8.1 to 12.2 s. Four misses in a row now made a key rank as
newly popular, and one uncooperative rider sends exactly four attempts. Simulated at scale 0.4, the refill took over 14 s with
a streak of 4, and 7.8 s with 16 or with no streaks. The longer streak costs 0.15% of the loss in searched incidents.

In `retry-storm`, a store leader refused its million expired queries in one iteration of 2.3 s, lost its leadership, and left
`amplification` unknown. It now uses the pool's batches. A first version also deferred the release of their permits, and
`cold-cache` took 10.6 s.

Before that change, after five minutes of `retry-storm` on six such hosts, the recovery took 5.0 s, and `shed_latency` and
`amplification` failed. The booking nodes were out of CPU, and still busy with old calls 7 s after the switch, probably from their
sockets. Dropping unsent calls that have expired, as the riders' client now does, would change the chain without controls. Not tried.

## Times of 0.2.0

Seconds from the switch to 90% goodput, on real processes at 45,000 requests/s. All six promises passed in every run.

| scenario | hosts x cores | seed 1 | seed 2 | seed 3 | seed 1, after five minutes of collapse |
|---|---|---|---|---|---|
| `cache-restart` | 4 x 8 | 1.0 | 1.0 | 0.8 | 1.3 |
| `store-slowdown` | 4 x 8 | 1.1 | 1.3 | 1.0 | 0.9 |
| `surge` | 6 x 8 | 0.7 | 0.5 | 0.6 | 0.0 |
| `retry-storm` | 1 x 32 | 1.6 | 1.7 | 1.5 | 1.4 |
| `cold-cache` | 1 x 32 | 8.1 | 8.0 | 7.5 | 7.9 |

The last column uses `--controls off` and a `set_controls` action at 331 s. `cold-cache` waits for the store to refill the
cache. Its runs, and the last of `retry-storm`, have a recovery window of 12 s.

## The runbook

A throttle alone was expected to work, and did not. Admitting 2% of attempts is still eleven times the store's capacity
after two layers of retries. Admitting nothing for 20 s left the store at 100%, because each retry joins the booking
tier's queue again with a new 10 s timeout. A restart of the gateways and the booking tier, with a release in six steps, seemed
to work, and 0.2.0 shipped that as `recovered`. But that run ended 26 s after the last step, less than one TTL. In 0.3.0 it returns to 100% goodput and
collapses again at 122 s, about one TTL after the largest wave of fills. Seeds 2 to 4, run for 195 s, all end at 0% too. Nine smaller steps held
in two of four seeds. The scenario then kept the six steps, and expected the collapse.

Shortly before 0.5.0, the six steps were at a tipping point. Simulated for 145 s and for 195 s, seeds 1 and 4 recovered, and seeds 2 and 3 collapsed.
So the scenario exited 1, and no test ran it. It now lacks the sixth step, of 35%. Seeds 1 to 4 all reach 60% goodput, and collapse within 4 s of the last throttle's end.
`RunbookTest` runs every variant.

## The evening release

With a ramp of 5 s, the chain without controls survived the start of the release. It collapsed at the end, when 45,000
requests/s returned to the other days. That tested an artifact of the model, so the shipped scenario steps up at once
and returns to the quiet rate.

## Times to recover, on builds before 0.5.0

Seconds from the switch to 90% goodput, at 45,000 requests/s on real processes. Each is one run on a shared 32-core AMD EPYC virtual
machine with JDK 25, and passed all six promises. 0.0 means that this goodput held for the requests that arrived from the switch on.
On 16 busy cores, four of the five were `invalid`; lower `--scale` there.

| `cache-restart` | `store-slowdown` | `surge` | `retry-storm` | `cold-cache` |
|--:|--:|--:|--:|--:|
| 0.0 | 0.0 | 0.0 | 0.2 | 7.5 |

```sh
marisol run SCENARIO --controls rescue --scale 1 --set faults.0.at=5s --set recovery_window=10s --set duration=1s
```

`cold-cache` waits for the store to refill the cache. After a collapse of minutes, nodes that are out of CPU must first work off their
backlog, which can take seconds.

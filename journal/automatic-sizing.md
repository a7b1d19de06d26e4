The shrinker described here was replaced: see [fixed-small-forms.md](fixed-small-forms.md).

# Automatic sizing

## Problem

A small machine must give both verdicts, and a host that runs out of CPU makes a run invalid. The size has to be
chosen before anything starts, so it needs a cost model.

## Measurements

`cache-restart` on real processes, pinned with `taskset`, all sizes at once on one 32-core machine, one run each.
The figure is the busiest 5 s of the measured period, generator and runner included. The runs with controls off were
cut off while draining, so they have no verdict; goodput was 100% before the trigger and 0% after it.

| cores | scale | nodes | busy cores, off | busy cores, on | verdict, on |
|---|---|---|---|---|---|
| 2 | 0.06 | 11 | 1.4 | 1.5 | recovered |
| 2 | 0.1 | 14 | 1.8 | 1.8 | recovered |
| 4 | 0.2 | 14 | 2.0 | 1.8 | recovered |
| 8 | 0.4 | 17 | 3.1 | not run | not run |

Nodes held about 80 MiB each with controls on.

## Wrong guesses

- The first model was proportional to the rate, 350 µs a request. It gave 2 cores too much (90% busy) and 8 cores too
  little (39%). A lightly loaded node pays a wake-up for nearly every message, so the cost follows the node count.
- With C2 in every node, both 2-core sizes were invalid: compilation kept the cores full into the measured period.
  Lightly loaded nodes now use C1 only; see jvm-options.md.
- Fewer trains were expected to raise the hit ratio. They lower it, from 92.0% to 91.6% at scale 0.1, which would make
  the store 4 points busier. The TTL is therefore searched in both directions.

## Choice

Busy cores are 75 µs a request, plus 400 µs a request for wake-ups up to 0.1 core a node, plus 0.005 a node, and must
be at most 75% of the machine. That gives scale 0.06 on 2 cores, 0.3 on 4 and 0.7 on 8; full scale needs 11.

Two cases have their own terms, each from runs on 32 cores only. The model shrank `thousand-nodes` to 799 nodes, though
1,000 keep about 22 cores busy, so wake-ups count 280 µs from 128 nodes on. Unbounded pools add 330 µs and 550 kB per
request/s, from the 20 cores and 31 GiB of a full-scale `retry-storm`.

Not measured: the weight of a booking (taken as four reads), and memory in an ordinary collapse (taken as 150 MiB a node
and 100 kB per request/s).

In the simulation, seven reference scenarios at their 2-core size gave their expected verdicts for seeds 1 to 3.

## A run that was invalid on 4 cores

One default run on 4 cores was invalid with controls off: as the cache node restarted, the host peaked at 92% and the
generator fell 284 ms behind. The model covers steady states, not that peak. After the HTTP/2 session was replaced
(http2.md), eight runs with controls off on 2 to 8 cores were all valid. In the seven short ones the generator lagged by
at most 19 ms, with peaks of 84 to 100%. The sizes were therefore kept, but the margin at a restart is small.

## Memory in a collapse

Measured later, the default run's nodes held 3.7 GiB before the trigger and 18.6 GiB at the end, against an estimate of
11.7 GiB for the whole run. Queued requests outlive the young generation, and the heaps of gateways and booking nodes
grow to their 2 GiB limit. A 16 GiB machine would have been given full scale. The estimate now includes that growth.

## After the 2 ms schedule

With more frequent polls and a costlier booking tier, scale 0.7 on a slow 8-core machine was invalid with controls off: the
host peaked at 97%, where version 0.1.0 reached 86%. The work per request is now estimated at 115 µs instead of 75. That
gives scale 0.06 on 2 cores, 0.25 on 4 and 0.6 on 8; full scale needs 14.
The total for unbounded pools is unchanged, since their loops never sleep; it was not measured again.

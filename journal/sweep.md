# Sweep: bisection and early stop

## Problem

The default map must take under 120 s on 32 cores, about 3,800 core-seconds. A complete collapsed run of
`cache-restart` costs 18 to 24 s of CPU even at scale 0.2, so a grid of 5 rows, 30 loads, 3 seeds and 2 control sets
(900 runs) is out of reach.

## What each step gains

| step | effect |
|---|---|
| Scale 0.2, same topology, TTL adjusted to the same hit ratio | A fifth of the requests. For seed 1 the boundary lies between 23,900 and 25,300 requests/s; at full scale, between 24,000 and 27,000 |
| Five samples a row, then bisection to 4% | 384 runs, and a finer boundary than the grid's |
| Early stop | A recovered run ends at 31 s of 95 and a collapsed one at about 34 s, after 10 s of collapse instead of 70. 377 of the 384 runs stopped early |

`marisol sweep` then took 74 s on 32 cores (one run).

## Early stop: wrong guesses

1. The first collapse rule copied the verdict: low goodput and a store at least 90% busy. It almost never fired, and
   a one-seed, one-row sweep did not finish in 70 s. With full booking pools one or two shards stay lightly loaded, so
   the store's mean is 55 to 87% while goodput is zero. The map does not distinguish `collapsed` from `degraded`, so
   the rule now ignores utilization. The same sweep took 24 s.
2. Eight seconds of zero goodput do not prove a collapse at a low load, because the queues hold up to 30 s of old
   work. The rule now also needs the fully amplified demand to exceed the store's capacity, and waits out the queue
   timeouts unless it does so 20 times over.
3. Five healthy seconds do not prove a recovery if the load has risen. A cache that is flushed at 400 requests/s refills,
   and collapses one TTL later at 4,000, when those entries expire together. The rule called that stable. It now waits
   out a TTL, but only where the load rises: at a constant load the second wave of misses is no denser than the first,
   and waiting would double every stable run of the default map.

Twenty complete runs with controls off (`cache-restart`, `store-slowdown` and `surge`, loads from 90 to 30,000
requests/s) were compared with the rule. It stopped 19, and the checker put each in the same region. Only 4 of these
were stable, and none had controls on; a unit test covers one such point.

## No early stop for a recovery

The third guess was still wrong. `branch-line` with a 100 ms trigger had a safe load of 266, and that cell's own command
collapsed 30 s after the trigger. No window of healthy seconds proves that a chain near its capacity stays up.

| option | finding |
|---|---|
| Wait longer | Moves the error, as the wait for a TTL had |
| Repeat only the boundary's stable end | Leaves "recovers up to" resting on unchecked points, and gives no loss for them |
| Never stop early | Right, but most of the cost is in collapsed runs far from any boundary |
| Stop only collapsed runs, and repeat those next to a stable point | Chosen. It deletes the rule for recoveries and its exception |

The safe load of `branch-line` is now 240. The price is time: `sweep cache-restart --rows 0 --seeds 1 --jobs 2` took 566 s
of CPU for 50 runs, against 267 s for 44 in 0.2.0, with the same boundaries. That is one run each on a busy machine, and
includes other changes to the chain.

Complete runs also give the loss. `forecast-peak` "recovered over the whole range" while losing 19% at its top, so the map
now has a second boundary for the loss. Only the scenario's own row bisects it, since each bisection adds about 15 runs.

## A failure at the low end was skipped

A boundary was the upper edge of the first stable range, so that an axis such as `store.capacity` can be safe at its upper end.
On the load axis that ignored failures below that range. With two gateways of 0.3 cores and `--x workload.rate=30000..90000`,
the safe load was 35,600 requests/s, although 30,000 and 32,000 are `marginal`. A regression script found it by simulating 85% of the safe load.

On the axes of the load and of the trigger's duration, the cells above the first failure no longer count. A failure at the second
sample always had that effect. Invalid cells at the low end are still skipped, since they prove nothing. The hidden capacity
keeps the earlier rule: it names one load that ends a collapse, and says nothing of lower ones.

## Garbage collector

With the parallel collector, 351 runs took 73 s, of which 35 s were pauses of up to 1.6 s that stop all 32
simulations. With G1, 384 runs took 74 s with 24 s of pauses, for 46% more CPU. The launcher uses G1 for `sweep` and
`benchmark` only. Each figure is one run.

Later, on a slower host, the map took 99 s beside a 2-core build, and 87 s alone with huge pages. Kernel time did not
fall (372 s and 426 s), so the launcher does not use them.

## Check against a published result

Bronson et al. state that a store of 300 queries/s with one retry is stable below 150 requests/s and heals below
150. `marisol sweep bronson-retries --controls off` finds a safe load between 149 and 155, and a hidden capacity
between 149 and 154.

The first version of that scenario stayed collapsed with no retries too: its backlog of 2,800 queries drained at 20
a second, longer than the recovery window. A queue timeout of 1.5 s bounds the backlog, and without retries it now
recovers in 23 s. Its trigger was first a hundredfold slowdown; a pause is closer to the paper, since the socket
delivers the whole outage's requests at once.

For `cache-restart` the hidden capacity was 48 requests/s, and is 27 with the final chain. Huang et al.'s sufficient bound, capacity divided by
maximum amplification, gives 5,000 / 64 = 78, but assumes one queue and unlimited time; here there are five unequal
shards and 60 s.

The two `huang-*-cache` scenarios first had Zipf keys and a 3 s TTL, and collapsed before their trigger in every
seed. They now have uniform keys and a 10 s TTL. A 20 s booking timeout does not rescue them, although it was
expected to let the fills finish.

## Confirmation used the wrong seed

The map shows each point's worst seed, but `--confirm` reran seed 1. At 25,100 requests/s that seed was stable in the
simulation and collapsed on real processes, so a correct map was reported as a disagreement. It now reruns the worst seed.
That seed then recovered on real processes, so the point still disagrees. The real boundary is about 7% above the map's,
and a margin of 5% falls on it. The margin was not widened to make it pass.

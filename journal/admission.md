# Admission: decide on arrival, from predicted queue delay

## Problem

An unanswered request must be refused within 50 ms, yet a shard must hold a longer queue than that to stay busy
through random arrivals. So whatever waits more than 50 ms has to be answered, even if the shard becomes five times
slower just after admitting it. The controller may not see the configured capacity.

All figures are simulated, at full scale, seed 1, one run each, with the other seven controls on. Lost bookings are in
parentheses. The two rejected designs are in commit eeb2e4d, behind `control_parameters: {design: NAME}`.

## Three designs

| lost requests | on arrival (chosen) | `delay-drop`: LIFO, dropped by queue delay | `credits` from the server |
|---|---|---|---|
| `steady` | 0 | 18 | 0 |
| `cache-restart` | 0 | 18 | 1 |
| `store-slowdown` | 1,367 | 1,818 (41) | 2,142 (54) |
| `surge` | 0 | 73 | 1 |
| `cold-cache` | 91,572 | 92,413 | 97,971 (41) |
| `leader-failover` | 0 | 18 | 0 |
| 100 requests/s, 100 ms queries | 8 | 688 (221), invalid | 20 |
| 100 ms added to the store's links | 0 | 69 | 1,424 |

Dropping from the queue has to happen inside the 50 ms, which caps the queue at less than one service time of a slow
store. Credits arrive one round trip late, and are split over booking nodes that do not need them equally. Deciding on
arrival has neither cost. Its risk is the wrong prediction, which the rest of this page is about.

## Priority as a queue limit

A priority queue would let later work overtake an admitted request, whose wait could then not be promised. The queue is
FIFO instead, and priority sets how long a queue a request may join. Under overload the queue settles where the
admitted priorities just fill the capacity, with no threshold to adapt.

## How long a queue

The base limit is the timeout divided by `slowdown_tolerance`.

| tolerance | `store-slowdown` | `cold-cache` | late failures in a fourfold surge with a fivefold slowdown |
|---|---|---|---|
| 2 | 1,144 | 85,530 (97) | 524 |
| 3.5 | 1,286 | 89,124 | 0 |
| **7** | 1,367 | 91,572 | 0 |
| 14 | 1,384 | 93,160 | 0 |

Loss hardly depends on it, so the choice is about margin: 7 covers a sixfold slowdown of a full queue for 3 to 6% more
loss than 3.5. Going to 14 would put the limit of a fill near the queue lengths of a healthy shard.

## What failed

- A mean of completed service times learns nothing while nothing completes. A fortyfold slowdown admitted 20 more
  requests before the first slow sample, and all were late. The time since the last completion now raises the estimate.
- Shedding a request that a pause or failover had already delayed past 50 ms turns a slow answer into a late failure.
  Such requests get three times their limit.
- Shedding at a CPU-bound inner node costs as much as serving, and comes late. Those nodes only report their backlog.

A shard that suddenly drops below about 30 queries/s still gives late failures: a few queued queries then already
exceed the timeout.

## Tiers that run out of CPU

These figures are from real processes on four or six 8-core machines, one run each, with a store that is large enough.

| bottleneck | change | goodput in the surge | late failures |
|---|---|---|---|
| One booking node, 320,000 requests/s | It reports its backlog | 4%, and a generator fell behind | 1,782,206 |
| One booking node, 280,000 requests/s | Gateways also count their unacknowledged calls | 69%, every booking | 0 |
| One gateway, 150,000 requests/s | It sheds once saturated for 250 ms | 56% | 404,740 |
| The same | It stays in that state while it sheds | 84%, every booking | 34,279 |

A booking node's report waits in the queue that it describes. At threefold overload the queue overshot by hundreds of
milliseconds, the node looked silent, and the held calls flooded it again when it answered. The gateway oscillated for
another reason: shedding gave it idle time, which ended the overload for 250 ms.

Shedding by age cannot be prompt: the backlog is in the sockets, and a request is late before it is read. Serving the old
requests instead lets the backlog grow without bound. `SaturationQueue` separates the two steps. A lagging loop reads all
input, queues it, and serves one batch per iteration, sized to keep the lag at 5 ms. The next rows are from two 8-core
machines that ran the whole chain, with a step from 80,000 requests/s for 12 s, one run each. The gateway could answer
about 185,000/s on the first and 150,000/s on the second.

| machine | requests/s | multiple | goodput in the surge | late failures | slowest refusal |
|---|--:|--:|--:|--:|--:|
| First | 200,000 | 1.1 | 87% | 0 | 36 ms |
| First | 240,000 | 1.3 | 45% | 0 | 43 ms |
| First | 272,000 | 1.5 | 32% | 0 | 41 ms |
| First, no rider retries, profiled from the third second | 272,000 | 1.5 | 21% | 414,708 | 1 s |
| Second | 160,000 | 1.1 | 87% | 0 | 33 ms |
| Second | 192,000 | 1.3 | 48% | 376,103 | 575 ms |
| Second | 224,000 | 1.5 | 23% | 534,269 | 1 s |

A refusal costs about 60% of an answer, a third of it in HPACK decoding, so near 1.6 times refusals alone fill the loop.
That also explains the low goodput. The failed runs fell behind within 0.4 s of the step, and two of them had caught up
after about 6 s, which suggests that the refusal path was not yet compiled. Not tried: saturating the gateways during the
warm-up, and refusing before the path is parsed, which the profile puts at a fifth of a refusal.

Before response header blocks were reused and such a gateway got a 192 MiB young generation, 200,000 requests/s on the
second machine had 1.75 million late failures and 3% goodput.

## Short deadlines, long deadlines and two tiers

Three incidents showed that one fraction of the timeout is not a queue limit. Simulated, full scale, seed 1; the
steady-state preload arrived between the two columns, the near cache after both.

| incident | before | after | cause and change |
|---|--:|--:|---|
| `short-timeout`, lost bookings | 1,687 | 17 | The deadline test bound first and was the same for every priority. The longest feasible wait is now divided by priority, like the limit |
| `long-timeout`, late failures | 1,738 | 0 | A 1.4 s queue made its reads stale. A read's wait counts twice against `max_staleness`, so its deadline at a stage is half of what is left of that |
| `two-overloaded-tiers`, late failures | 89,587 | 0 | A request waited 100 ms at the gateway and was then shed by the store. A stage now measures what follows it, and queues for under 20 ms while that sheds |

DAGOR sends a threshold upstream. That was not needed: a shed already travels upstream as a reply, and so does latency.

With the near cache, misses became rare keys of the lowest rank, the store filled more slowly, and 95 late refusals came
back. Two staggered incidents (an upper tier overloaded for 2 or 3 s, then a flush or a slowdown) had 563 and 247. Overdue
work now gets nearly the whole feasible wait whatever its rank, and an upper tier subtracts the next tier's latency from its
overload limit: 0, 2 and 0, for under 0.5% more loss. Counting that latency eight times in place of four against the
burst allowance removed the last two. A store that is suddenly overloaded by more than it can queue, while an upper
tier holds a burst, can still refuse late. Keeping upper tiers at 20 ms always would remove that, and would shed every
burst that controls off absorbs. That variant was not built.

A booking that would be shed displaces queued reads that are under 20 ms old. That gained nothing measurable in `short-timeout` (37 lost bookings before,
32 and 38 after); it stays for a sudden burst of bookings. Also displacing reads that were predicted to miss their deadline saved 700 of 2,836 bookings in a surge with a
slowdown, but added 614 late refusals, and was dropped.

A cache node with a `capacity` has no view of the store, and one searched incident had 27,000 late refusals behind its
queue. Its wait is now capped at 60 ms, which left none.

## Bursts

Controls off lose nothing to an overload that ends before its queue reaches a timeout, so a limit of a seventh of the
timeout is worse than no control there. A queue may now grow as far as deadlines allow. When it overflows, the guess
"burst" was wrong, and the limit falls to the old one at a quarter of a second per second.

The first version let a flush fill the long queue in 10 ms, while a simultaneous fivefold slowdown had not yet produced
one sample: 5,295 late refusals in one searched incident. The allowance now needs four service times since a worker was
last idle, which removed them all. A slowdown that begins during a burst can still time out what was admitted.

## Heavy tails

The estimator restarted on three samples 2.5 times from the mean, which a lognormal store supplies constantly. One
controller with five workers, 810 requests/s against a capacity of 1,000, a 1 s timeout, 20 healthy seconds and then a
fivefold slowdown for 5 s. A cell is healthy sheds / bookings shed / timeouts, per five shards, mean of 20 sets of five.

| estimator | exponential | lognormal, sigma 1.5 | 5% at 20 times |
|---|---|---|---|
| Runs of outliers (0.1.0) | 0.5 / 7.1 / 0 | 930 / 162 / 4.9 | 712 / 93 / 0 |
| CUSUM on logarithms, scaled by the spread, with bursts; overload limit scaled by the variance | 0 / 0.6 / 0 | 19 / 5.7 / 13.6 | 45 / 36 / 2.6 |
| Plain overload limit, a burst allowance of their own for bookings, confirmed bursts, one sample capped | 0 / 0.6 / 0 | 10 / 2.1 / 5.9 | 143 / 14 / 0.2 |
| The same, and no burst while a slowdown is suspected (rejected) | 0 / 0.7 / 0 | 34 / 3.1 / 5.7 | 162 / 28 / 2.2 |
| The same, with suspicion as a wider margin (rejected) | 0 / 0.8 / 0 | 11 / 2.2 / 5.8 | 144 / 17 / 0.2 |
| **The third, and five slow samples in place of three where the variance is high** | 0 / 0.6 / 0 | 8.7 / 2.1 / 6.0 | 2.9 / 1.7 / 2.5 |

A margin for the variance on every deadline cut lognormal timeouts at a 200 ms timeout from 281 to 175, but raised healthy
sheds from 987 to 1,530, so it applies only where the deadline is within ten service times.

With a 200 ms timeout and uniform service times, bookings shed fall from 1,208 to 6. Most of the lognormal timeouts are
single queries that take longer than the timeout by themselves. Letting bookings overtake fills was considered and not
built: when bookings alone exceed the capacity, the fills behind them would starve and time out.

Later changes to these limits are in [avoidable loss](avoidable-loss.md).

## Why the stage does not use `WorkerGate`

A stage's workers are the modelled resource, not a control. A gate of that size would be told the worker count, which no
control may see. The stage and the gate share `AdmissionController`, which makes every shedding decision of both.

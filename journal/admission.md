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

## 0.3.0: one rule for the gate and the stages

The gate overrode the controller with a burst allowance and a server queue monitor of its own, and bursts that fitted the timeout were
shed. Both now use `ShedPolicy` unchanged. The rules were chosen on the 107 incidents of seeds 1 to 1,500 (`search --vary all`, up to
6,000 requests/s) that admission affects. The rules of 0.2.0 lost 287,132 requests there, and 11 incidents broke a promise.

| design | lost | broke a promise |
|---|--:|--:|
| Wait within 60% to 90% of the remaining time, less the next tier's latency, and 20 ms while that refuses | 305,758 | 26 |
| The same with 20% to 35% for reads | 295,897 | 18 |
| The first, and a retry waits at most a quarter of the timeout | 252,669 | 20 |
| And a cache node's 60 ms | 252,073 | 19 |
| And the limit falls in a lasting overload | 264,869 | 15 |
| And 85% in place of 90%, and the short queue after a change of the service time | 267,453 | 13 |

**Wrong guess.** A longer queue was expected to lose less by itself. Riders hedge after 30% of the timeout, so such a queue doubled its
own load and never emptied: seed 492 lost 23,375 requests to a 1.8-fold slowdown, where `off` lost none.

The falling limit costs 5% of this loss. It stays because a slowdown times out whatever is queued, and late failures break a promise.

### Each rule by itself

600 incidents from seed 50,001, with worker limits only and the client stack of 3116bd8. All rules together lost 570,248 requests and
5,381 bookings, against 571,788 and 5,593 for those of 0.2.0, of which 164,224 are unavoidable. 26 incidents broke a promise, against 19.
So on new incidents the gain is nil, and late failures are worse. These totals leave out seed 50365, which went from 67,781 to 116,724; see below.

| without | requests | bookings | late failures | incidents that break a promise | kept for |
|---|--:|--:|--:|--:|---|
| The bound from `max_staleness` | +218,316 | +62 | +341,337 | +8 | |
| 20 ms while the next tier refuses or slows | +398 | +207 | +143,241 | +5 | |
| Only its "slows" | -6,873 | -9 | -24,211 | +1 | `two-overloaded-tiers` has 24 late refusals without it |
| Restarts of the mean service time | +2,476 | +237 | +2,213 | +7 | |
| The retry's quarter | +9,252 | +39 | +833 | -1 | |
| The falling limit | -7,855 | +66 | +23 | +2 | |
| The short queue after a change | +444 | -22 | +9 | +2 | |
| Reads and refreshes give way to shed bookings | -1,298 | +173 | -307 | 0 | `short-timeout` at scale 0.2: 344 bookings instead of 160 |
| Bookings count only bookings | +1,857 | +15 | -100 | 0 | |
| 28 requests at a slow service | +558 | +94 | -181 | -1 | |
| The stall term | +89 | +2 | +17 | +1 | |
| The burst limit for old requests | -11,782 | -91 | -36,539 | 0 | One incident has all of that, and with the present client stack it loses 7% less with the rule. The first set had 2,723 more late failures without it |
| A cache node's 60 ms | +23 | -12 | +54 | 0 | The first set had 8,640 more late failures without it |
| The cost of bookings | -265 | +10 | -467 | 0 | Not shown here. A surge of costly bookings is the case for it |
| The first waiter's exception | +97 | -24 | +173 | 0 | Not shown here. One worker that takes half of the timeout would never have a waiter |

Deleted, with their effect on the first set where it was measured: displacement of queued reads (+5,013 requests, -15 bookings), the
subtraction of the next tier's latency (+2,416), two standard deviations of the wait (+607), the margin for an uncertain mean (+3,121,
one broken promise fewer), both rules for retries at the upper tiers, and the CUSUM test, which a first form of the five moving averages matched (+57).

In seed 50365, bookings need 60% of a shard and are shed now and then. While each such shed kept reads from waiting for a second, the
cache never refilled: with the present client stack 85,170 lost, and 53,080 without the rule. It now applies for 0.3 s, and only if reads caused the
shed; a trial of that with 0.22 s and 0.66 s lost 57,256 and 68,995.

A gateway's bound on a read's wait was a fixed share of `max_staleness`. At 80%, a 1.5 s burst lost 278 requests; at 85%, 44 answers were
stale where the feed has two hops. It now subtracts the highest recent age of its answers: 146 and 0.

The stages still keep their own FIFO queue and workers in place of a `WorkerGate`'s, for the reason in the section above.

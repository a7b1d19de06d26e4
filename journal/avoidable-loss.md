# Which loss in random incidents is avoidable

## Problem

The 2,004 incidents of `marisol search --vary all --seed 7000000` lost 4.63 million requests and 77,682 bookings. Sixty
incidents had 90% of that. Their timelines show which resource was full while requests were lost. These seeds were
then used to choose the changes below, so they no longer measure untuned incidents. All figures are simulated, one run each.

## Each change's own gain

Each was switched on alone or added to the one before, on the 317 incidents with loss and an overload or on the seeds named. The
changes of [partial failures](partial-failures.md) arrived meanwhile, so rows do not add up exactly.

| change | requests saved | other effects |
|---|--:|---|
| [Gateway fallback cache](gateway-fallback-cache.md) | 208,000 | |
| Backlog reported against the limit that staleness sets | 70,000 | 430 fewer bookings lost |
| Resends first at an overloaded gateway | 303,000 | See below |
| Miss streaks | 45,000 | From the third miss instead of the fourth it saves about 2,000 more, and costs `cold-start` 0.3%. It now starts at the sixteenth; see [rescue.md](rescue.md) |
| Separate cost of bookings | 0 | Ends the late failures of 7000123, 7000268, 7000277, 7001474 and 7001876 |
| Two standard deviations of the wait | 0 | Ends those of 7000457. With the row above, about 1% more bookings are shed |
| No refresh after a shed booking | 0 | 7001237: 1,439 to 1,345 bookings; 7001451: 234 to 139; 7001078: 194 to 221 |
| The queue wait in the commit prediction | 0 | 7001378: from 64 late failures to 19 |
| Only a rise of downstream latency counts eightfold, and a slow drain | 600 | 7000686: 639 to 5; 7001175: 311 to 79 |
| A shed is rerouted if the next booking node has no backlog | 133 | 7000779 loses nothing |
| Resent bookings wait at most 20 ms behind bookings | 0 | A fortyfold surge of bookings: from 8,408 late refusals to 2 |

## Resends first

With a timeout of several seconds, the riders are the queue. A gateway that prefers originals serves that queue newest
first, and loses the oldest. Over 24 incidents with an overloaded upper tier:

| design | lost | late failures |
|---|--:|--:|
| Resends last | 830,041 | 3 |
| Resends first | 715,440 | 735 |
| And a shed resend is refunded | 635,777 | 748 |
| And a resend takes over the query of a shed original | 519,691 | 1,004 |
| **And a 20 ms queue once a resend is shed** | 526,601 | 4 |
| The same, but resends carry their remaining time and are ranked by it | 481,053 | 130 |

Without the third step, booking nodes saw only marked requests, earned no credit and stopped filling. The last row was
rejected for its late failures and because it changes what riders send. Credit for 50 ms of shed originals lifted store attempts
to 1.107 when a twelvefold surge of misses ended. Four credits a gateway give 1.069, for 0.6% more loss there.

## Rejected

| idea | result |
|---|---|
| Only a shed downstream shortens the queue, not any refusal | 86,305 late failures instead of under 700: an outage below also makes a wait pointless |
| No downstream margin and no reserve for overdue work (with the row above) | 78,000 saved, 118,596 late failures |
| Downstream latency counted once, risen or not | A late refusal in `two-overloaded-tiers` |
| A burst allowance once a sudden overload is confirmed | 13,000 saved, two more incidents with late failures |
| No burst allowance until a worker has been idle | Bounds a cold start's queue to 143 ms, but 7001877 loses 360 instead of 53 |
| Resent bookings get the overdue limit at the store | In 7001474, 260 bookings saved for 1,900 reads |
| The commit time taken off the stage's deadline | It also shrinks the base limit. `store-latency` lost 1,504 bookings instead of 83 with whole batches |
| A booking's reply fills its key, or a very popular fill outranks a booking | Not built: the first is a free fill, and the second sheds a booking for a read |

## What is left

3.70 million requests and 70,766 bookings, by the first row that an incident's faults match:

| kind | incidents | requests | bookings | why |
|---|--:|--:|--:|---|
| One replica killed and another restarted | 3 | 595,324 | 2,491 | The restarted one cannot prove that its disk is current, so the [gate](store-start-up-gate.md) waits |
| A whole tier or shard stopped or cut off | 112 | 1,235,248 | 30,856 | Nothing can answer until it returns |
| All gateways slowed | 22 | 320,296 | 25 | Every answer costs a gateway's service time |
| The cache tier flushed | 182 | 603,509 | 3,454 | The store, or in the worst ones the gateways, are fully busy |
| Other surges and releases | 584 | 672,146 | 21,237 | Gateways are full, or bookings alone fill a shard |
| Other slowdowns and slow disks | 454 | 88,737 | 8,989 | Bookings exceed the capacity, or one sync exceeds the timeout |
| The rest | 647 | 189,420 | 3,714 | Not examined here |

In the largest incidents of the capacity rows, the loss in each second is close to the demand less the full resource's
capacity. Only a longer queue at the end of the overload would lower it, at the price of the late failures above.

## Held-out result

On 2,004 incidents from seed 9000000, which nothing was tuned on, with the gateway fallback cache off. Each build was judged by
its own checker, and the later one is stricter.

| build | requests per incident | bookings per incident | break `shed_latency` | exempt late failures |
|---|--:|--:|--:|--:|
| f5d5d46, before these changes and those to retries | 2,074 | 48.8 | 27 | 664,785 |
| 4648bcd | 1,879 | 47.2 | 20 | 594,163 |

That is 9% fewer requests, against 20% on the seeds that were tuned on, with that cache on.

## After the redesign

1,000 incidents of `search --vary all --scale 0.2 --seed 320000`, one run each. CPU limits are drawn from a run of the same build, so about
five incidents change sides between any two builds. The base loses 511 requests and 8.83 bookings above the bound, and 169 break a promise.

| change | requests | bookings | broken | kept |
|---|--:|--:|--:|---|
| A store read is dated by its ReadIndex round, not its arrival | 511 | 8.84 | 170 | Yes: a wait counted twice against `max_staleness`. No measurable gain |
| With that, longer queues below the gateway | 526 | 8.98 | 170 | No: refills lose more |
| The next tier's mean latency, not one slow call, shortens a queue | 506 | 8.82 | 167 | Yes. Seeds 320346 and 320572 fall from about 1,500 to 0 |
| With that, 5% of refusals instead of one | 503 | 8.84 | 168 | No: a stage's test had late refusals |
| No rule for the next tier at all | 505 | 8.80 | 176 | No: 10% more slow losses |
| A fill token outlasts a silence | 512 | 8.81 | 170 | No |
| Failure detectors share one 10 ms tick | 516 | 8.79 | 166 | No |
| Calls that are too old to refuse in time wait through an outage | 500 | 7.91 | 178 | No: released reads are shed or stale |
| Only such bookings do (from 503, 8.76 and 166) | 503 | 8.07 | 166 | No: two forms each failed a fault test with late refusals |
| A read races the store against a cache node over 30 ms away (the same base, with the token change) | 499 | 8.78 | 144 | Yes |
| An old call is not abandoned, and pings back off further (together; from 500, 8.08 and 147) | 495 | 7.81 | 140 | Yes |

Both forms of the hold are in the two commits before the one that added this table. The largest remaining losses that were examined are
refills with the store fully busy, for which the bound is 0, and gateways out of CPU.

### A second round

The 275 incidents that lose over 60 requests, of 1,800 from seeds 320000 and 340000 at scale 0.2. Figures are per incident, above the bound.

| change | requests | bookings | broken | kept |
|---|--:|--:|--:|---|
| None, with [refused connections](event-loop-admission.md#new-connections) | 3,530 | 57.8 | 142 | |
| Every hedge waits 30% of the timeout | 3,119 | 58.6 | 143 | Yes |
| Only the first attempt is hedged | 3,113 | 58.1 | 142 | No: a request would be lost if its first two gateways are silent |
| A read may wait as long at a booking node as at a gateway (from 3,119) | 3,021 | 59.1 | 145 | Yes. Seed 320894, where `off` loses 306, falls from 11,024 to 3,678 |
| The first waiter is admitted although a booking was crowded out (from 3,119) | 3,101 | 58.6 | 143 | No: `short-timeout` lost 336 bookings against its limit of 200 |
| The limit of reads drains at a quarter of the rate (from 3,119) | 3,047 | 59.2 | 146 | No: more broken promises, and a second constant |

Nearly all of the hedge's gain is seed 340169, which stayed at 64% goodput for good with no CPU shortage. Its timeout of 1.2 s is just over
`Retry-After`. A retry at 1.02 s was hedged after half of the 0.18 s left, but the booking tier queued retries for 0.14 s and served both.
Retries outrank originals, so every original was shed and came back as such a pair.

Two ideas were tried on the 154 incidents of the first seeds alone, from 2,813. A riders' retry budget at the booking nodes gave 2,828. With it,
treating a read of a key that was just refused as a retry gave 2,779, nearly all from one incident. Neither was kept.

Refusing connections gained 11% on the first 1,000 seeds, where it was chosen, and nothing on the 800 others: 693.9 became 693.4.
It stays because it ends two lasting collapses.

On the 294 incidents that lose over 100 requests, of 2,000 from seed 350000 at scale 0.15, three more ideas each gained under 1% and were not kept:

| change | requests, from 3,099 | broken, from 156 |
|---|--:|--:|
| An event loop queues a read for at most `max_staleness` | 3,102 | 157 |
| A read's deadline is at most `max_staleness` in every tier | 3,078 | 157 |
| A failure detector allows a node that has lately paused 100 ms, however short the timeout | 3,083 | 155 |

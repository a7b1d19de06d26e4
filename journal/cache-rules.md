# Which cache rules earn their place

## Method

Each rule was switched off in the simulation, and the lost requests were compared on three sets:

| set | incidents | lost with every rule |
|---|---|--:|
| A | The 71 with a loss and no CPU limit among 700 of `search --vary all --scale 0.1 --seed 210000` | 135,371 |
| B | 90 such incidents on the cache or store, among 900 from seed 230000 with slowdowns, delays, partitions and errors | 114,833 |
| C | Shipped scenarios, and one incident written for each rule's purpose | |

Incidents with a CPU limit were left out, because their collapses at the time varied by more than any cache rule's effect.
The surprise was that no rule moves the total of A or B by 0.4%. Outages of whole tiers and overloaded gateways decide those. So a rule stays if
it matters in C, which is weaker evidence: those incidents were chosen with the rule in mind.

## Deleted

| rule | A | C |
|---|--:|---|
| Miss streaks, which ranked a newly popular key by its latest misses | 0 | No change, `release-ramp` included |
| One load in 512 promoted to the highest rank | -109, with the eviction window | `slow-refill` 77,096 to 76,975 |
| Updating a slow reply from the change feed | -5, with single refreshes | No change with a slow or distant store |
| Not asking a cache node that reports a backlog | 0 | No change with slow or CPU-limited cache nodes |
| A second popularity sketch in each booking node | Both counted the same reads | |
| The gateways' fallback cache | Was off by default | The gateways' near cache passes its test |
| Ranked loads after 150 ms of a cache node's silence | -14 | See below |

## Kept

| rule | lost without it, in C unless stated |
|---|---|
| [Handoff](cache-handoff.md) | Rolling deploy 3,737 to 12,035 |
| Loading while a silent cache node is waited for | A: +473. Recurring pauses 416 to 730 |
| Ranks relative to recent loads, not a fixed scale | `cold-start` 10,803 to 11,415; `surge-eviction` 6,525 to 6,887 |
| Fills go to the fallback while their node has a backlog | A slow cache tier 458 to 957; four slow nodes 1,085 to 1,777 |
| The same while their node lacks the feed | A cache tier cut off from its relays 917 to 1,026 |
| A margin in the staleness bound for the way back | 80 ms links without a change feed: 0 to 188 |
| The eviction window for new keys | A release with `eviction: frequency` 0 to 276; but `cold-cache` 1,005 to 942 |
| Answers for sold-out trains | `sold-out-train` 1,148 to 1,233 bookings |
| One attempt for a refresh | No loss; one more incident broke a promise in each of two sets, one of them also without the feed's update |
| Pacing new connections | None in simulation; 5,916 against 705 on [1,000 processes](feed-relays.md). It now applies only while the loop lags, which was not measured at that size |

Three rules saved nothing and stay because they are documented behaviour of the library or of controls off: the TTL jitter,
the wait of up to 100 ms for a refresh, and the last 5% of `max_staleness`, which no table serves.

## A silent cache node

Lost requests over 24 pauses and partitions of 0.4 to 4 s, and in five pauses of 400 ms:

| a key of the silent node is loaded | the 24 | five pauses | broken promises |
|---|--:|--:|--:|
| **With the store's idle capacity only** | 17,140 | 0 | 0 |
| At its rank | 14,768 | 235 | 0 |
| At its rank if that is over 0.5, else with idle capacity | 14,744 | 211 | 0 |
| The same over 0.8 | 15,790 | 0 | 2 |

This is a real trade-off. Waiting loses nothing to any pause shorter than the hold time, and up to about 360 requests more, at
9,000 requests/s, in a long outage. On set A it changed the loss by -14.

# The first seconds after a zone is lost

## Problem

At 1.65 million requests/s, a zone that lost its power cost 0.53% of the next minute's requests, nearly all in 6 s, against a target of 0.1%. `shed_latency` failed.
A rider has time for a second attempt, so the floor is near zero.

## Method

Half of that chain was simulated: two cells at 22,500 requests/s, with `cpu_scale` for the nodes' load at full size. A `pause` of 8 s stands for a silent loss, since a `kill` resets connections.
Each lost request was classified by the gateway and the outcome of each of its attempts. The tables give single runs of seed 7.

With spare CPU, the loss of a zone alone cost nothing, with or without its leaders and a round trip of 3 ms. Every loss needed a second cause.

| second cause | lost during the fault | of those | attempts |
|---|--:|--:|---|
| One loop per gateway, 98% busy | 8,400 | All | Silent gateway, then a hedge that its gateway shed |
| One loop, and a quarter of the gateways stall for 20 to 200 ms twice a second | 16,500 | About 85% | The same |
| One loop, and two gateways limited to 0.6 cores | 11,200 | 99% | The same |
| One more machine, for 4 s | 890 | About half | Four silent gateways. This loss lasts as long as the fault |
| | | Most others | The store shed the keys of which both cached copies were lost |

## Changes

### A hedge's shed is resent

Only a `local` shed of the *first* attempt was resent. While a zone is silent, a third of the requests reach a gateway only as hedges, and a loop sheds those first. The rider now counts sheds, not attempts.

### A rider tries each zone once

A rider drew its second and third gateways from the whole cell. With three of six silent, one request in 20 met all three, and a third of those met a fourth in the adjacent cell: 1.7% of the cell's requests.
The first three tries now go to three zones, so a zone and one more machine cost at most two.

| how a rider knows the zones | |
|---|---|
| From `--hosts` | Not built. A simulation has no hosts, and would route differently from the real chain |
| **Gateway n is in zone n mod 3** | The placement already did that in the shipped scenarios. It now breaks ties that way |

The two changes were measured together.

| lost during the fault | before | after |
|---|--:|--:|
| Loops 98% busy | 8,400 | 0 |
| Stalls | 16,500 | 9,000 |
| One more machine | 890 | 230 |
| Attempts per request, zone alone | 1.40 | 1.33 |

What the stalls still lost was an overload of all loops; see [standing-loop-queue.md](standing-loop-queue.md). With two loops per gateway, stalls, lost leaders and one more machine together lose 590, which is 0.04% of a minute.

**Cost.** The riders of one failed gateway spread over four gateways of a cell of six, not five. Cells of under six gateways keep the old order, since a gateway's riders would have only two others.
With two zones, three tries all meet a lost one for an eighth of the requests instead of a twentieth; the fourth try is unchanged.

### A booking that is new to its shard is no retry

Admission sheds a hedge early because it doubles the work of its first attempt ([hedged-bookings.md](hedged-bookings.md)). But the first attempts of these hedges never arrived. After an election, reads filled the queue beyond
a hedge's limit, and a third of the bookings were shed before any read. On 24 machines that zone cost 317 bookings, 0.2% of the minute, while the new leader had up to 8,200 queries queued.

A leader now keeps hashes of the bookings that it has received, and admits an unknown one as a first attempt. The bound on store attempts still counts it as a retry.

| lost bookings | before | after |
|---|--:|--:|
| Zone and one more machine | 6 of 290 | 0 |
| Zone, and a store eight times slower (`ZoneLossTest`) | 78 | 0 |

It costs 256 KiB per leader.

### A leader that is cut off with its callers

If riders still reach a zone that is cut off, and it has a leader, that leader kept its queries for 0.9 s, in case its links were only slow. Refusing them all, and the gateways' retries, took the booking nodes until 1.1 s.
New requests waited behind that, and 24 to 49 refusals in each run broke `shed_latency`.

A caller knows more than the leader does: it cannot reach the followers either. It now gives up on such a leader after the hold time, 667 ms. Four runs of different zones and seeds then kept every promise.
The three without a further machine lost 19 to 29 requests to sheds in the first second, where earlier runs lost 0 to 11.

A shorter delay at the leader was not tried: 0.8 s is the round trip of the slowest links that it must tolerate.

## Results

On 24 machines, with the first two changes and two loops per gateway, the zone cost 3,111 requests and 317 bookings, and the further machine 3,516 requests and no booking. That is one run.
Each is 0.003% to 0.004% of a minute's requests. `shed_latency` failed, also before the fault, on hosts with steal time.

With all changes, and those of [the loops](standing-loop-queue.md), one run each:

| | lost requests | lost bookings | `shed_latency` |
|---|--:|--:|---|
| Four simulated cells; a zone and then a machine are killed | 0 of 5.2 million | 0 | Passes |
| The same chain; a zone with a leader is cut off for 16 s | 47 of 2.9 million | 0 | Passes |
| Real processes in four network namespaces, 36,000 requests/s; a zone with the leader goes silent | 66 of 1.5 million | 0 | Fails, from 0.2 s on, before the fault |

The four changes alone, on the stored incidents 8100300 to 8100419:

| | before | after |
|---|--:|--:|
| Lost requests | 158,549 | 157,736 |
| Lost bookings | 4,430 | 4,406 |
| Late failures | 34,696 | 30,625 |

No incident broke a further promise, and one no longer breaks `shed_latency`. The worst lost 100 more requests, and another 39 more bookings.

## Wrong guesses

| guess | finding |
|---|---|
| Hedges, reconnects or a marked retry cost a gateway more CPU | Two real gateways used 5.8 µs per request while a third were hedges. Before, three used 8.4 µs |
| A connect timeout sends a second of answered requests to the next gateway | A connection closes after about 2 s of silence. From then on attempts fail at once, and use no retry |
| A follower's JVM has not compiled a leader's code | On real processes, a new leader served 26,000 queries/s within 0.4 s of its first, and nothing was lost |
| Lost feed relays make the caches stale | No lost request ended as `stale`. Two of a cell's four relays remain |
| The store cannot refill a third of the caches | It is full for 7 s, but that loses no request |

Real processes in network namespaces did show the 6 s. Their four cores ran short for a second, and one gateway then shed half of its requests for 3 s while its loop was 20% to 30% busy. See [learned-share-outlived-shortage.md](learned-share-outlived-shortage.md).

## Left

- **Uncooperative riders** lose a third of their requests while a zone's gateways are silent or cut off. At a silent gateway nothing can help, since their only attempt takes the whole timeout.
  A gateway that is cut off refuses, and they retry there. It would have to close its port, but only if its siblings are better off, or an outage of the store would close every port. That is a new control in both runtimes, and was not built.
  `ZoneLossTest.uncooperativeRidersLeaveAGatewayThatIsCutOff` shows it.
- **A paused zone that resumes** breaks `shed_latency` at the load of full size, with about 2,000 late sheds. Its gateways need 300 ms to discard 8 s of requests. The simulation has no limit on socket buffers, which overstates that.
- A zone and a machine can take both copies of a key. The store then sheds reads for about a second.

## Tests

`ZoneLossTest`, `ShardClientTest`, `RiderRoutesTest.firstThreeTriesAreInThreeZones` and `HostListTest.gatewaysAreInTheZonesThatRidersExpect`.

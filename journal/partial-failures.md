# Partial failures: judge nodes against their siblings, and fail over at the rider

## Problem

The first `failover` (failover.md) handled clean faults below the gateway. At full scale it lost 102,242 requests in
`machine-loss`, 112,499 in `gateway-cut-off` and 459,551 in `uniform-latency`, where no controls lose none. Riders never
left a gateway, health was an absolute ping latency, any reply counted as health, and rerouting spent a 3% budget.

## The move to the library

Failure detection, selection and retries moved first. Lost requests over the eight reference scenarios, simulated at
full scale with seeds 1 to 3, changed by at most 0.11%: `cold-cache` 91,411 to 91,504, `bookings-overload` 12,507 to
12,505, and 0 in the other six. That commit let retry credit expire after 0.4 s instead of 2 s. No reference scenario
showed it; the test for sparse traffic did. CPU per request in `steady`, in eight alternating pairs of runs on shared
8-core hosts, was 88.1 µs before (57 to 104) and 88.6 µs after (70 to 101).

## What each change gains

Each row removes one change from the finished design. Simulated at scale 0.2, seed 1. An incident that is not named
changed in neither loss nor late failures.

| removed | effect |
|---|---|
| Nothing | `store-latency` loses 109. `machine-loss`, `gateway-pause`, `gateway-cut-off`, `uniform-latency`, `isolated-booking-node` and `brief-partition` lose 0 |
| Rider-side failover | `machine-loss` 20,276, `gateway-pause` 9,210, `gateway-cut-off` 22,355, `store-latency` 117 |
| Relative health (pings time out after a quarter of the timeout again) | `uniform-latency` 80,584, `store-latency` 384 |
| Hedges on a timer | `brief-partition` 14. `gateway-cut-off` has 1,366 exempt late failures instead of 0 |
| Ejection | No more loss. `gateway-cut-off` has 22,355 resends instead of 873, and 543 exempt late failures |
| Taking the round trip off the deadline | `store-latency` loses 82, but breaks `shed_latency` |
| Withholding hedges from a delayed shard | `store-latency` 127 |
| The refund in the riders', gateways' and cache lookups' executors | None here, since ejection ends the rerouting first. It is for failures that no ejection can avoid, such as errors on a whole tier |
| The extra credit for a successful retry | A searched incident with 64% errors on every booking node loses 19,983 instead of 35 (83 without controls) |

## Choices

| question | chosen | instead of |
|---|---|---|
| Where the 1.1 bound is kept | At the booking node, for every marked query | A share at each layer. Most rerouted requests are cache hits, and paid for nothing |
| What counts against a node | A call that it failed and a sibling then answered | Any failure. With key affinity, a dead shard would eject the home of its hottest key. Without retries there is no such evidence, so failures count directly |
| All booking nodes silent | Send anyway, and hedge if a ping turns out lost | Holding, which adds one more delay to every call when the cause is latency. Shards still hold: there the usual cause is an election, and a held booking is refused definitely |
| Hedge delay | 1.5 times the 99.9th percentile, with a floor of 5% to 30% of the timeout | The 95th percentile of the paper. Loss is decided at the timeout, so an early hedge gains nothing, and with few misses even the 99th is a cache hit |
| A shed with a long timeout | Resent after `Retry-After` | Final. A read cannot queue for longer than its staleness bound allows, so riders without controls, who resend, lost less: in 5 of the first 100 searched incidents, against 5 of 800 afterwards, with changes to admission in between |

## What failed

- **Ejections that double from 1 s to 8 s**, as in Envoy. One of two gateways stayed ejected for seconds after it had
  healed, while the other shed: 22,610 lost and no recovery in time. With trial calls, among other changes, 4,944.
- **Ejecting on the first burst.** A 10 s partition of one of four real machines caused 42 ejections. The calls that an
  election releases race with their hedges all at once, so failures must now last 50 ms.
- **Taking the whole round trip off the deadline.** The server already counts the outbound delay as time in buffers. With
  400 ms on every gateway, it refused what it could have answered. A ping's reply now says how much it counted.
- **Trusting replies after a pause.** They had waited in the socket, so a node that resumed during a partition held calls
  as if the partition were new: 1,432 late refusals on a small chain.
- **Capping credit by the current rate** takes 0.4 to 0.6 s to act. If the store starts to fail at the instant at which a
  fivefold surge of bookings ends, amplification is still 1.16. Any bank of credit has such a case, and failover needs one.
- **Holding for an election on the minority side** of a machine's partition. The old leader answers for a while, so the
  hold began late and its refusals broke `shed_latency` in 3 of 1,000 searched incidents. A caller that reaches only a
  minority now refuses at once.
- **More credit for deferred resends.** Doubling the store's budget, or quadrupling the gateway's refund, did not
  reduce the loss of the searched incidents that lose more than without controls. Their resends meet real overload.
- **A fixed grace for pings on a saturated host.** With all 43 nodes at full scale on 8 cores, 82% busy, a partition of
  20 ms was followed by 5 s of latency with up to 25% more attempts, and the run was invalid. The grace now follows recent
  late replies, and a hedge whose original also succeeds is not refunded. Their gain on such a host was not measured.
- **`uniform-latency` on such a host is not solved.** It lost 12,079 to 310,958 in three runs, against 372 without
  `failover` and 1.4 million without controls (one run each). Hedges now stop when every link is slow, which cut riders'
  resends from 2,125 to 352 in simulation. Four more runs lost 0 on a host that needed 80 µs a request, and 118,953 to
  328,179 on hosts that needed 108 to 114 µs. The generator fell behind in every bad run; it was not profiled. Spread over
  four hosts, the incident loses 25.

## Result

`marisol search --vary all` on 1,000 seeds that were not used for tuning, before this work and after it. Admission, the
cache and the store changed in between too, and the search began to vary the store's distribution and costs.

| | before | after |
|---|---|---|
| Incidents that break a promise | 88 | 17 |
| Incidents that lose more than 1.1 times `off` plus 50 | 81 | 7 |
| Lost requests | 6,009,833 | 2,397,917 |
| Lost bookings | 135,241 | 75,866 |
| Late failures | 810,501 | 2,481 |
| Exempt late failures | 616,580 | 239,087 |

With one of four 8-core hosts away at 45,000 requests/s, a 10 s partition lost 0 requests, a 10 s pause 100 and a power
loss 0. None lost a booking. One run each.

amplification-bound.md, deferred-resends.md and latency-on-a-busy-host.md have what came later.

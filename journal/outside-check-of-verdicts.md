# An outside check of the fixes to false verdicts

A model tester who wrote none of the fixes repeated their original inputs, and then tried new ones. It had three cores of a host that other programs kept busy.

## Found and fixed

| input | before | change |
|---|---|---|
| `autoscaler-collapse` with `start_delay: 90s` | `recovered`; `collapsed` with `duration: 200s`. The run ended before the requested nodes started | An autoscaler extends the run by its interval, the longer of its delays, and one TTL |
| A `release` whose `share` of 0.08 is far below the day's later share | `recovered`; `degraded` with `duration: 43s`. The day's keys were filled at a low rate and expired at a high one | A released day's reads are compared with their final rate, as a profile's are |
| CSV notes such as `TPM`, `unit: lakh` and `unit: M` | Of 96 notes above the headers `rate` and `rps`, 15 files that 0.4.0 refused were read as requests/s | Now none is. Under `rate`, any text needs `rate_unit` unless a note is wholly the unit. A query, a minute, an hour or an `M` needs it beside any header |
| A GraphQL reply `{"errors": "throttled"}` | An answer | A failure |

**Tests.** New cases of `RelapseTest`, `RateCsvTest` and `ServiceReaderTest` failed before. The release case was first written with a store of 300 queries/s, and failed after the fix too:
that chain survives the first expiry and collapses at the second. The test has 230 queries/s, where the earlier build passes and the first expiry collapses the chain.
So one TTL is no proof for a chain at its tipping point.

**Options for the autoscaler.** Making a run invalid if a node count changed within its last TTL would be exact, but an autoscaler that oscillates could then never pass. It was not built.
The fixed extension covers the changes that the trigger causes, and not a later step that those cause. The two shipped scenarios now last 160 s and 130 s instead of 90 s and 80 s, with the same verdicts.

**Cost for CSV files.** A plain title above the header `rate` now needs `rate_unit`, or the header `requests/s`. Beside a header that states a unit, an unknown word such as `lakh` is still only
printed, as in 0.4.0. Refusing it would refuse every title.

## Wrong guesses

The relapse rule ignores a fault that holds back under half of the traffic during a refill, and does not add faults up. Neither gave a false pass. A flush while the gateway failed 45% of the requests
was tried with 11 stores, and a flush while three separate faults failed three of four gateways with 6. Each chain either collapsed at the flush or also survived the expiry.
A likely reason is that entries expire as gradually as they were filled. A narrow range between the tried capacities remains possible.

Small forms are verified only with controls off and on, but run with any. In simulations with a window of 20 s, the forms of `cache-restart` at scale 0.04 and 0.2 agreed for `industry`, `netflix`, and `off` with
`coalescing` or `retry-budget`. With `deadlines` the smaller was `collapsed` and the larger `degraded`. The full scenario was not simulated.

## Confirmed

| subject | result |
|---|---|
| A service with two addresses, an expiring token, GraphQL errors, an underscore in its name | On real processes: `recovered` with load on both addresses; `invalid` with the cause; `collapsed`; `recovered`. `OwnServiceIT` passed |
| Gateways that run out of CPU after a pause | The simulation is `collapsed`. The real run was not repeated |
| The live page at 300 requests/s | It named a throttled gateway (45% lost), a dead one, a partition and 404s, and never claimed that all was answered |
| `up --set topology.store_shards=2` on a directory of one shard | Exit 2 |
| `run --controls rescue --seed 7` on 2 cores | `recovered` 0.9 s after the switch |
| `check` of four runs of 0.4.0 | Three keep their exit status. The fourth goes from 0 to 1, as intended: its collapse had met `max_p99_latency_ms` |

**Not settled.** A booking node's restart under 8 times the load gives `shed_latency` `pass` in simulation, where 0.4.0 gave `unknown`. Two runs on real processes gave `fail`, with 13 and 8 refusals of
50 to 68 ms at different times. Other programs were using the same cores.

# Losses that another rule would avoid, and why each stays

`AvoidableLossTest` has these cases, found by model testers. Figures are simulated, one run each. The sample is the 91 incidents that lose anything, of 500 from
`search --vary all --scale 0.05 --seed 9300001` without `cpu_limit` faults. It has 84,317 lost requests, 7,251 late failures and 24 incidents that break a promise.

| case | lost, `on` | `off` | attempt | result |
|---|--:|--:|---|---|
| A burst ends just before its queue reaches the timeout | 330 | 0 | Reads queue for about 95% of their time instead of 70% | 84 lost, which still fails. The sample loses as much as before, with 7,797 late failures and 25 broken |
| Three of four calls to the booking tier fail at random | 509 | 33 | A gateway's budget of 0.3 instead of 0.1 | 185 lost. The sample has 8,216 late failures, and one more incident stays degraded. 0.5 gives 13 lost, but lets retries add half of the load to a tier that is failing |
| Bookings alone overload a shard whose keys were flushed | 7,751 | collapses | The most popular fills rank as bookings | 1,976 lost. But bookings are no longer shed last: a tenfold slowdown of slow queries loses 2,985 of them instead of 1,741 |

## What no control can fix

**An outage shorter than the timeout.** From 1 s after it begins, a request must be refused within 50 ms, since the chain cannot know that it will end in time. So no node may hold the request.
Its rider has three retries, does not know the end either, and shares no state with others. [avoidable-loss.md](avoidable-loss.md) has the two attempts to hold old calls, which broke `shed_latency`.

**Riders of a paused or failing gateway.** An uncooperative rider retries only after its timeout, when the request is lost, and one without retries never does. Each picks its gateway alone,
and a paused or failing gateway cannot forward anything. So its share is lost. 0.2.0 lost less only because its riders shared their ejections and a retry budget, which two million apps cannot.
For the same reason each rider of a total outage uses all of its retries.

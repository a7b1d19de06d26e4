# A lower bound on the loss

## Problem

Eight of 2,004 random incidents made half of the mean loss, and in most of those a whole tier was away. The mean therefore
measured the draw of faults more than the controls. A bound must never exceed what some control loses, or the difference means nothing.

## Options

| option | why not |
|---|---|
| The best of several control sets | An upper bound, and it hides what all of them do badly |
| One fluid queue for each tier | It misses every loss that comes from a path: delays, one-way partitions, quorums, staleness. With 1 ms bins it also gives away 2 ms of arrivals in each outage |
| One linear program over all resources | Tighter where two resources are short at once, but too large for a check that runs after each of thousands of incidents |
| Exact earliest answers for each request, then fluid queues for the rest | Chosen |

A route is a monotonic function from a start time to the earliest arrival. Links, a choice among nodes and a quorum all compose
as such functions, and a route without faults folds to the identity, so a healthy run pays almost nothing.

## What a naive bound gets wrong

These came from reading the fault injector and the stage, before any run:

- A fault's confirmed end can be long after its real one, since a paused node confirms late. The bound uses the scheduled end.
- A paused node applies a new fault only after it resumes, and may answer buffered requests first.
- Service times are random. At the mean rate the bound would be beaten about half of the time by a queue that drops only at the
  deadline. It allows four standard errors, which is 82 requests in 5,000 with uniform times.
- Work in progress finishes at the old speed, and workers make up 20 ms after a pause.
- A sold-out train needs no store, and a gateway with a cache needs no booking node.
- A booking that costs five queries must not count as five lost requests, nor as one unit of work.

## Results

All figures are simulated.

| check | result |
|---|---|
| 1,000 incidents, seeds 1000 to 1499 and 2000 to 2499 of `LeastLossTest`, four control sets | No loss under its bound. Without role targets the four bounds were equal |
| 600 more, seeds 3000 to 3299 and 4000 to 4299, with calibrated CPU costs and the new client stack | The same |
| 900 incidents without `admission` and `priority` | No loss under its bound. 52 had a bound above zero, and in eleven it was within 1% of the loss |
| 300 incidents, controls on, a tenth of the scale | The bound is 31,815 of 85,922 lost requests |

The first run added one rule. Uncooperative riders use up their retries within a millisecond while every gateway is down,
however long their timeout, and one such incident had lost 1,792 with a bound of 0.

## Left out

- Refills, unless one `flush` empties every cache and booking node. That case was a known issue, and `Refills` now counts each key's first read after it
  (`LeastLossTest.countsARefillOnlyIfNoNodeCanHaveKeptEntries`). Any other refill is avoidable in principle.
  A near cache may hold any quarter of the keys, and one that knew the future would hold those read next. A bound that
  assumed otherwise would not be a proof. `short-timeout` has a bound of 5,405, where a model of its miss rate gives 14,500.
- Errors at the gateway of an uncooperative rider, who retries at the same one. A gateway could close its port.
- CPU on real processes, whose cost per request differs twofold between machines. In a simulation the bound counts only the
  cost of answers, and none of wake-ups, so it is loose for small limits.

The avoidable loss is therefore overstated under a CPU limit: gateways with 0.001 cores have a bound of 0 on real processes. That cannot be fixed with a proof,
since a run measures only what a request costs with its own controls, and others may cost less. Any assumed cost could put the bound above a real loss.
`LeastLossTest.cpuLimitBoundsTheAnswersOfRealProcesses` is expected to fail.

# One client stack, and the rules that earn a place in it

## Problem

`services/call` was 1,766 lines tied to train messages, with nine retry budgets, and no adapter could use it. Gateways herded on old
backlog reports (20,634 lost to 100 ms of latency), and ejecting a partly failing node overloaded the others.

## Design

`controls/client` is generic in the request and the reply. A failure is a reply, which a `Protocol` classifies into five outcomes, so
the filters need no second channel. The chain and the `RestClient` adapter build their stacks from the same filters. Routing has one
cost and moves calls with a probability; `OutlierDetector`, `FailureRates`, `SendWindow` and the gateway's own shedding are gone.

## Method

Commit 23cfea5 has a switch for each rule (`-Dab=NAME`). Each was removed alone from `search --vary all --scale 0.1`, on 900 incidents
from seed 300,000 (set C), and on 1,500 from seed 310,000 without CPU limits (set N), and from the outcome tests. Eight incidents made
half of set C's loss and flipped with any change, so its sums below cap each incident at 3,000. These seeds were tuned on. Figures in
one row share a build; other rows may not, and the CPU model was recalibrated after the next table.

## What mattered most: failover's own traffic

Many chains that `off` carried failed under `on` before any fault. A throttled node is silent, so every caller pinged it every 10 ms
and asked all replicas for the leader every 15 ms, which kept it throttled. I had looked for the loss in retries, and it was not there.

| set C | capped avoidable loss | broken promises | not recovered |
|---|--:|--:|--:|
| Fixed rates | 216,577 | 131 | 30 |
| All three changes | 153,181 | 117 | 16 |
| Without the backoff of leader searches | 179,852 | 117 | 22 |
| Without the backoff of pings | 174,653 | 129 | 19 |
| Without a later first ping after late replies | 165,969 | 123 | 18 |
| Searches back off to 250 ms, not 100 ms | 143,381 | 116 | 12 |

No gain: a backoff of ReadIndex rounds (151,621 without it), polling held calls every 10 ms instead of 2 ms, and pings at most every
200 ms instead of 50 ms (141,690 against 143,745, and a slower return after a partition). A steeper backoff of searches broke
`shed_latency` in an outcome test.

## Rules kept

| rule | without it |
|---|---|
| Calls move in proportion | `late-backlog-reports` 31,053 instead of 2. No gain on set N, whose chains are small |
| The span grows with the round trip | The same incident: 26,654 |
| Failures weigh a span, and a rerouted shed is one | The same, once the gate shed earlier: 342 and 573, instead of 83 |
| Failures add to the cost | Set N: 11,060 more lost |
| The substitute's failures count five times | With half of all bookings failing and a node cut off, 10 of 12 seeds refused late; 3 when they counted three times |
| A shed is retried where the queue is shorter | Set N: 2,837 more; 9 incidents worse and none better |
| A silent call ends once its hedge is denied or refused | 2 of those 12 seeds, instead of 0. It replaced a timer of 200 ms |
| No hedge behind a slow link or queue | Set C: 8 new broken promises, 3 fewer |
| No retry behind a slow link | 115 late refusals in an outcome test |
| No retry after a second slow refusal, while a refusal is still in time | Set N: 5 new broken promises, 1 fewer. Without the last condition, 7 of 12 seeds of a searched incident refused late, instead of 3 |
| Half of the credit is reserved for old calls | That incident: 8 of 12 |
| A call on a slow link ends 10 ms early | 3,757 timeouts in an outcome test |
| The round trip comes off the deadline; a minority does not wait for an election | Set N: one more broken promise each |
| A slow cache node is down | Set C: 15 new broken promises, 2 fewer |
| A longer grace after late replies | Set C: 36 new broken promises, 18 fewer |
| The gateway refunds attempts that led to an answer | Set C: 16 new broken promises, 8 fewer |
| The riders' budget at the gateway | After a surge, goodput stays near 1% for 8 s: retries that the limiter then refuses take every worker |

The searched incident in that table still refuses late in 3 of 12 seeds, against none at the starting point. In two of them a read waits
in the store's queue until it is stale.

## Rules deleted

Together they changed set N from 453,199 to 454,322, and its broken promises from 29 to 28: the gateway's own shedding on a reported
backlog, hedges to cache nodes and timed hedges to shards (the gateway's hedge covers both), hedging after a lost ping, retrying a shed
after a local stall, withholding retries from suspect nodes, predicting a late commit at the caller, capping credit by the current
rate, taking back a refund, and counting an overtaken answer as a failure. `SendWindow` changed set C by 0.4%. `RetryChargeFilter`,
`HedgeSuppressionFilter` and the credit of unforwarded originals went with the rewrite, which as a whole took set N from 479,489 to 457,236.

## Wrong guesses

- **No budget for riders at all.** The search showed no cost, and an outcome test showed a collapse. Ranking retries below originals
  ended it too, but lost 2,415 in a burst, and let delayed first attempts reach 1.24 queries per request.
- **A failure rate that decays.** To stay high it needed 25 failures a second, half of a small gateway's calls to that node. Decaying
  both counts needs about three.
- **Moving the amplification filter behind the hold queue** is right, but did not fix a ratio of 1.12 after a pause. Riders' late
  retries of unforwarded requests counted as new requests, and are now marked. The limiter also charged a bucket with the mean of its
  windows, not the first: 2 of 12 seeds exceeded 1.1, and none does now.

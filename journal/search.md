# The incident search

## Problem

The controls lost nothing on the faults that they were tuned on, and hundreds of thousands of requests on others. Finding
those by hand does not scale. The goal was 200 random incidents at 45,000 requests/s, each with controls on and off, in
two minutes on 32 cores. That is 19 core-seconds an incident.

## Where the time goes

A profile of the simulation is flat: no method has more than 5% of the samples. So the search saves virtual time instead.

| choice | effect |
|---|---|
| The first fault at 5 s, and a 3 s recovery window unless `recovery` fails | About 24 s of virtual time instead of 95 s. The short window [missed collapses](search-missed-late-collapses.md) and was removed |
| No baseline run when the controls lose nothing | Skipped in 132 of 200 incidents |
| The baseline stops once it has lost as much as the controls | A collapse, the slowest thing to simulate, usually ends within seconds. The ranking needs only the loss above the baseline's, which is then 0 |

The price of the last two is that a search has no total for the baseline. A second search with `--controls off` gives it.

Four machines of 8 cores ran 50 incidents each in 98, 71, 70 and 80 s, which is 11.5 core-seconds an incident (commit 679789d).

Stopping a run as soon as live goodput looks healthy, as the sweep does, was rejected: the safety promises need the
read-back, and a second collapse would be missed.

## Drawing a chain

Drawing each setting independently gives many chains that are overloaded before any fault, and their runs are invalid.
The store is therefore sized last, from the predicted load on its busiest shard. `scale` does not serve to vary the rate:
at 100 requests/s it leaves 3 trains, a pool of 1, and shards whose one worker takes half a second. None of the first
100 varied incidents was invalid.

## What the first draws missed

Seven inputs restated from public outage reports each lost far more than they had to, and 2,004 drawn incidents had none
like them. The search drew only unrelated and mostly severe faults, on chains at most 75% busy, with free CPU and
cooperative riders. Severe faults are the easy ones: a dead node is detected and avoided, and one that fails 25% is not.

It now draws patterns (mild, siblings, rolling, recurring), a bottleneck, riders and CPU limits. In the first 300 incidents
at a tenth of the scale, eight of the ten largest losses above the [least possible](least-loss.md) came from the new patterns.
Each addition has its own random stream, so the earlier options still give the earlier incidents, and the tests that use them keep their workloads.

A fixed range for `cpu_limit` (0.01 to 0.3 cores) is trivial at 100 requests/s and total at 45,000. Limits are therefore relative
to an estimate of the node's use, fitted to 16 simulations (two topologies, 100 to 30,000 requests/s, two booking shares):
idle cores, a polling term that saturates, and a cost per request. Computing it from the calibrated costs would change every
incident at each calibration. None of 120 incidents with only CPU limits and surges was invalid, and three collapsed with controls on.

## Shrinking

The shrinker is greedy over a fixed list of steps. It tries several at once and takes the first in list order, so the result
does not depend on `--jobs`.

A wrong guess: taking back every variation would give the simplest file. Taking back `rate` turned an incident at 4,100
requests/s into one at 45,000, which is shorter to read and ten times slower to replay. The rate now stays.

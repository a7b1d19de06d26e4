# Starting a run in the steady state

## Problem

The same store slowdown lost 4,131 requests at 10 s, 1,382 at 20 s and none at 200 s. The preload sampled which keys
are within their TTL and stored only those. But nothing removes an expired entry, so a running cache collects them, and
`deferred-expiry` serves them. The published loss was the cost of an incomplete warm-up.

## Options

| option | why not, or why |
|---|---|
| Run the load for longer first | The rarest key is read once in 78 s, so a real run would need minutes more |
| Keep expired entries of some fixed past period | Still drifts, only more slowly |
| **Sample the stationary state** | It is the only state that does not change with time |

Each key gets an exponential time since its last read, and an LRU node keeps the most recent keys that fit. A node that
evicts by frequency, and each near cache, keeps the top keys of sampled *counts*. Ranking by the true probabilities
would start a run with a better cache than the control can learn. The counts are restored too, midway between two
halvings.

## Result

Simulated, seed 1, lost requests by the time of the fault:

| incident | early | 20 s | late |
|---|--:|--:|--:|
| Slowdown, scale 0.2, at 10 s and 200 s | 0 | 0 | 0 |
| The same with misses from eviction | 3,380 | 3,314 | 3,658 |
| `cold-cache` with the near cache, scale 1, at 300 s | | 4,843 | 4,804 |

# What was taken from prior work

[The manual](../docs/prior-work.md) has the reproductions of both papers. These further experiments are simulated, with controls off unless stated.

## Bronson et al.

With only the 5% retry budget, 10 of 10 seeds of `bronson-retries` recover.

Section 2.2 says that with 90% hits and no retries, losing the cache is permanent above 300 requests/s. With 89% hits at 2,400
requests/s, a flush collapses the chain. In one seed it recovers when the load falls to 270, and not at 330:

```sh
marisol run bronson-retries --simulate --controls off --set booking.retries=0 --set 'cache={ttl: 10s, max_entries: 100000}' \
  --set 'inventory={trains: 30, days: 100}' --set store.queue_timeout=10s --set recovery_window=200s \
  --set 'faults=[{at: 20s, type: flush, target: cache}]' --set expect.controls_off=recovered \
  --set 'workload.rate_profile=[{at: 50s, rate: 2400}, {at: 50001ms, rate: 270}]'
```

## Huang et al.

The measured hidden capacities are below those of Theorem 2, which sets no time limit. With `recovery_window=600s`, both retry scenarios
recover when the load falls to 480 at 40 s, about 280 to 300 s after the trigger, and stay collapsed at 520. The theorem says 500.

The paper's boundary is sharp: a 10 s trigger caused a failure and a 9 s one did not. Here, three seeds survive the longest trigger, and at
least one collapses at 4% more. Its absolute rates do not carry over, and only its [artifact](https://github.com/lexiangh/Metastability)
has its garbage collection loop.

## Sources of the design

| here | rests on | what differs |
|---|---|---|
| Admission by queue delay | [CoDel in Folly](https://github.com/facebook/folly), [Breakwater](https://www.usenix.org/conference/osdi20/presentation/cho) | The wait is predicted on arrival, so a refusal is immediate. There are no credits |
| Backlog in every reply | [Rajomon](https://www.usenix.org/conference/nsdi25/presentation/xing)'s prices; Bronson et al., section 3 | It is a time, which callers compare with a priority's limit |
| Priorities that cross hops | [Handling Overload](https://sre.google/sre-book/handling-overload/), in Google's SRE book | Fills are ranked by their key's popularity |
| Retry budget | [Finagle](https://github.com/twitter/finagle)'s `RetryBudget`; [Brooker on retries](https://brooker.co.za/blog/2022/02/28/retries.html) | Credit starts at zero and has no floor, and retries earn none |
| Limits per shard, no circuit breaker | [Brooker on circuit breakers](https://brooker.co.za/blog/2022/02/16/circuit-breakers.html) | |
| Coalescing and the fallback cache | Leases and Gutter in [Scaling Memcache at Facebook](https://www.usenix.org/system/files/conference/nsdi13/nsdi13-final170_update.pdf); Go's [singleflight](https://pkg.go.dev/golang.org/x/sync/singleflight) | Key affinity replaces leases, and the fallback needs no spare servers |
| Near cache and `frequency` eviction | TinyLFU, as in Caffeine | Read counts also rank the fills |
| Hedging | Dean and Barroso, "The Tail at Scale" | Silence also starts a hedge |
| Open-loop load, timed from the scheduled arrival | [wrk2](https://github.com/giltene/wrk2), [k6](https://github.com/grafana/k6) | A generator that falls behind makes the run invalid |
| A checker of recorded histories, with `unknown` | [Maelstrom](https://github.com/jepsen-io/maelstrom) | It also judges goodput and recovery |
| A simulated map, confirmed on processes | [Metafor](https://github.com/mpi-sws-rse/metafor) | The simulation runs the real service classes, not a model of them |

## The boundaries against the papers'

Simulated, in requests/s, from `marisol sweep SCENARIO --controls off --rows 0` on builds before 0.5.0. For `bronson-retries`:

| the paper | the testbed |
|---|---|
| Stays failed at 280 | `collapsed` |
| Is stable below 150 | Recovers at 149, not at 155 |
| Recovers if the load falls below 150 | Recovers at 149, not at 154 |
| Recovers with under 20 retries/s | Recovers with `off-with-retry-budget`, which allows 14/s |

By Theorem 2 of Huang et al., a system never stays failed below its capacity divided by its maximum amplification.

| scenario | Theorem 2 | hidden capacity | safe load | longest trigger survived |
|---|--:|--:|--:|--:|
| `huang-spike-retries` | 500 | 374 | 1,020 | 523 ms |
| `huang-slowdown-retries` | 500 | 399 | 998 | 649 ms |
| `huang-spike-cache` | 1,000 | 815 | 912 | 166 ms |
| `huang-slowdown-cache` | 1,000 | 792 | 1,120 | 486 ms |

The hidden capacities are lower because a run must recover within 60 s, and the theorem sets no time limit.

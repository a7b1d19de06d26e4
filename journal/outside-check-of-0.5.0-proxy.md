# Outside check of 0.5.0: the proxy, the waiting room and journeys

A model tester who wrote none of this code recorded its own clients and mock upstreams on real processes, on three cores. Its checkers share no code with the product.
Tickets and the proxy's fairness had never been checked from outside.

## Promises and method

| promise | how it was checked |
|---|---|
| The proxy repeats no write, and sends a read at most three times | Every request has an id, which each upstream logs without a buffer |
| A `shed`, `queued` or `upstream_unreachable` request was not executed | Its id is in no upstream's log. On the chain, every booking id is read back |
| No reply goes to another user; a 4xx, a private reply or one over 1 MiB is not shared | Each reply has a serial number, which leads to the request that caused it |
| Bodies, trailers and WebSocket bytes arrive whole, or end in an error | Lengths and hashes at both ends |
| Forwarding and hop-by-hop headers are right | A tenth of the requests set their own, with and without `--trust-forwarded` |
| Ambiguous framing is refused | 17 requests on raw sockets, with and without TLS |
| A drain loses nothing, and exits 0 | SIGTERM during slow requests, uploads and downloads |
| Fairness sheds bots first, and neither control acts without an overload | Ten bots beside people; many people behind one identity |
| A ticket keeps its arrival time at every server and after a restart. A foreign, altered or expired one counts as none | People at 2.5 times the capacity, on two proxies or three gateways. Only the proxy's key was known, so only there were expired tickets signed |
| Clients are admitted in order, and admitted journeys finish | The difference from the admission time that a strict queue gives |
| A run's funnel and lost journeys are right, and journeys share no values | A mock shop with logins, cookies, redirects and six kinds of failure; also over https and `--hosts` |

Clients used HTTP/1.0, HTTP/1.1, pipelines, HTTP/2 and TLS, with Zipf-distributed keys and users. Upstreams spoke HTTP/1.1 or HTTP/2, with and without TLS. They were killed, paused and restarted, and at random they cut a body, closed, or refused a stream.
Proxies and gateways were killed, paused and drained, and their controls were switched.

## Findings

| finding | cause | fix and test |
|---|---|---|
| A truncated 200 looked complete to an HTTP/1.0 client, once in 46,000 requests | Its body ends with the connection, which was closed normally after an upstream's failure or the drain's timeout | The socket resets on any close until the body is written. `ClosingTest` |
| A drain cut a slow HTTP/2 download at 1.1 of 3 MB | The socket was closed with the response in the kernel, and the client's next `WINDOW_UPDATE` drew a reset | Only the output is closed. `ClosingTest` |
| After a pause of 3 s at twice the capacity, goodput stayed at 0 if clients waited 10 s and `--timeout` was 1 s | Four late answers of the backlog made the route one of long polls, which lifted its limit | See below. Goodput is now 102%. `LateAnswersTest` |
| Behind two proxies, the room admitted 1.5 times the capacity for 25 s | Before an overload, each proxy counts the same client as new, so the answers per client were too low | See below. `WaitingRoomTest` |
| `exempt: /up,/ready` in the file was silently one route | Only options were split at commas | `ProxyConfigurationTest` |
| Key files that differed in their line end rejected each other's tickets | The line end was part of the key | The same |
| A no-break space gave a syntax error on a later line, without a cause | | The message names it. The same |

The two `ClosingTest` findings were first seen in the code. Random traffic hit the first once, and never the second.

The last finding came from 88 variants of three YAML files, as editors save them and people type them. No variant changed a setting silently, except that an empty scenario is the default one, by design.

### Telling a backlog from long polls

| a late answer of a limited route counts as a poll if | simulated backlogs that recover, of 6 | a timely route that changes to polls |
|---|--:|---|
| Always (before) | 1 | Recovers |
| It was a probe that started after a success | 6 | Shed for several lengths of a poll, since probes for hung requests fill the probe slots |
| It started after a late answer, behind few requests | 6 | The same, less so |
| **It ends over a timeout after the backlog has drained** (chosen) | 6 | Shed until 8 s after the first polls end, at most |

A route that has never met its timeout keeps the old rule. Applying the new one to it too did not help a proxy that starts in a backlog.

### Counting a client at each proxy

The room now counts a client at every server that it reaches, in an overload too, and multiplies its rate by the share that it admitted itself. The chain gives no admission tickets, and is unchanged.
These are the ranges of three or four seeds of `OnSaleModel`, with a random server for each request.

| journey | share of the capacity: before, after | 99th percentile of the error in order: before, after |
|---|---|---|
| 2 requests | 97% to 98%, 96% to 99% | 3.7 to 4.4 s, 1.9 to 11.8 s |
| 4 requests | 96%, 99% to 101% | 7.1 to 7.6 s, 1.7 to 1.9 s |
| 10 requests | 68% to 69%, 99% to 100% | 8.9 to 9.4 s, 1.8 to 2.8 s |

The order of short journeys got worse on some seeds. Averaging the share over 3 s in place of 10 s made that up to 25 s. On two real proxies the 99th percentile fell from 18.7 s to 5.8 s.

## The repeat on 482ba6aa

All seeds were new. No record had a wrong answer or lost data, and the checkers caught all 116 doctored records.

| part | size | result |
|---|---|---|
| The proxy under faults | 119,553 requests, 36,079 of them writes; 64 faults; 11,852 shared replies; 13,343 sheds; 732 WebSockets | No violation |
| Drains | 6, with 2,114 open requests | All were answered. A request sent after SIGTERM can meet a closing connection, and none of those was executed |
| Raw sockets | 50 checks | All pass |
| Overloads whose clients wait 10 s | 4 | Goodput of 102% to 106% of the nominal capacity |
| No overload, on the proxy and on the chain | 16,452 requests | No shed and no ticket |
| Bots on the chain | 1,241 journeys | 20 lost, all in the first 3 s |
| Bots on the proxy | 1,194 journeys | **268 lost**; all without fairness |
| The room, on proxies and on the chain | 14,270 journeys | All finished, at 102 purchases/s of a nominal 100. 99% were within 5.5 and 4.9 s of their turn |
| The room, with restarts or a switch | 21,196 journeys | All finished, and no ticket lost its arrival time. 99% were within 50, 60 and 21 s of their turn, at **44**, **76** and 103 purchases/s |
| The mock shop | 3 runs, 821 lost journeys | The losses of every step are equal. Totals agree within 14, as the shop knows the run's start only roughly |

On 220174aa, which changed the gate after that, 23,818 more requests under faults had no violation, and two overloads recovered.

## What remains

- **A steep surge of bots can defeat the proxy's fairness.** The load rose to five times the capacity at once, and clients waited 2.5 s. In the run that was traced, the gate passed 2,000 requests before it enforced a limit. In another it then kept a queue of 550 ms in the upstream.
  People lost 0, 0, 0, 0.1% and 22% of their journeys on 482ba6aa, and 0, 6%, 7% and 19% on 220174aa. With two runs at once on the three cores, the latter lost 0, 0, 69% and 90%.
  The change between them plays no part. The causes are [below](#why-a-steep-surge-defeats-fairness), and `SteepSurgeTest` has two tests that are expected to fail.
- **A proxy that starts in a backlog can still take it for polls,** if clients wait for longer than the timeout. That is the likely cause of the 44 purchases/s. `LateAnswersTest` has a test that is expected to fail.
- **A restarted room keeps the estimates of earlier tickets, even when idle.** After three restarts or pauses and a switch of controls, about 700 people waited for up to 100 s more at a nearly idle store. `WaitingRoomTest` has such a test.
- **The order is less exact than was documented:** 2 s, and 20 to 40 s after a restart. The first runs failed both, and the checker now has the measured 6 s and 60 s of docs/clients.md.

## Why a steep surge defeats fairness

A second model tester logged the gate's limits, baselines and rounds in the same workload, on three cores. The branch that 220174aa added, `LimitTracker.isMostlyPaused`, was true in none of the 2,926 rounds of ten runs, three of which failed the check.

| build | runs at once | seed | journeys | lost | of those, started after 3 s | most requests in flight, sampled every 200 ms |
|---|--:|--:|--:|--:|--:|--:|
| cf3c3229 | 1 | 210 | 1,205 | 0 | 0 | 81 |
| | 1 | 211 | 1,131 | 0 | 0 | 34 |
| | 1 | 212 | 1,210 | 0 | 0 | 46 |
| | 1 | 213 | 1,159 | 0 | 0 | 43 |
| | 2 | 204 | 1,188 | **365** | 213 | 571 |
| | 2 | 205 | 1,182 | **49** | 0 | 597 |
| | 2 | 206 | 1,188 | **14** | 2 | 430 |
| | 2 | 207 | 1,149 | **531** | 377 | 2,804 |
| | 2 | 208 | 1,215 | 0 | 0 | 96 |
| | 2 | 209 | 1,249 | 0 | 0 | 44 |
| With rules A and C below | 2 | 204 | 1,211 | 0 | 0 | 69 |
| | 2 | 205 | 1,215 | **4** | 2 | 624 |
| | 2 | 206 | 1,204 | **545** | 344 | 2,955 |
| | 2 | 207 | 1,162 | 0 | 0 | 47 |
| | 2 | 208 | 1,219 | 0 | 0 | 18 |
| | 2 | 209 | 1,234 | **378** | 183 | 2,113 |

The onset decides, not the seed: every run with under 100 requests in flight lost nothing, and every run with over 400 lost journeys. There are three causes.

1. **The pauses of `LagCompensator` hide the onset.** The event loop lags for a second or two, probably since it is short of CPU while it compiles code and opens connections. A paused permit neither ages nor occupies a slot.
   With seed 205, 597 requests ran under a limit of 72, and 118 of them counted. With seed 207 the backlog opened both routes' breakers, which shed people too for the 7 s that it took to drain.
2. **A route whose breaker closes gets a new group, even if its former group still exists.** With seed 204, reads and writes then had limits of 146 and 163 on one upstream. Neither group's latency follows its own limit alone.
3. **One round can raise a baseline without bound.** A resumed group adopts the cost of its first round. The first round after a trial is compared with the trial's cost, from which the pauses were subtracted, so the cost seems not to have fallen with the limit.
   With seed 204 the baselines rose to 752 and 767 ms, for a service time of 20 ms. That is the standing queue. It ended when both breakers opened.

### Rules that were tried

- A: a route resumes in its former group, if that still exists.
- B: a measurement more than doubles a baseline only after it has itself lowered the limit.
- C: a paused permit keeps its slot. The experiment applied that to every pause, which would be wrong for slow uploads.

The model is that of `SteepSurgeTest`, with 30 seeds. Each cell has the share of people's requests that were lost from 3 s to 11 s after the onset. In parentheses are the seeds in which the upstream still took over 200 ms after 6 s. An empty cell was not run.

| rules | pauses of 200 ms | 250 ms | 300 ms | 400 ms |
|---|--:|--:|--:|--:|
| None | 0 (0) | 4.4% (22) | 9.8% (0) | 47% (0) |
| A | 0 (0) | 0.05% (6) | 9.8% (0) | 47% (0) |
| B | 0 (0) | 8.7% (15) | 9.8% (0) | |
| A and B | 0 (0) | 0.15% (0) | 9.8% (0) | |
| C | 7.3% (3) | | | 35% (1) |
| A and C | 1.7% (4) | | | 35% (1) |
| A, B and C | 0.05% (2) | 9.8% (0) | 37% (0) | |

None was adopted. A and B together remove the standing queue in the model, but have had neither real runs nor the other tests, and leave the first cause, which loses more.
C does not remove that cause: the paused requests still do not age, so the trial begins late and halves a concurrency of 1,000.
A fix must tell a lagging loop before a full upstream from one before a healthy upstream, which [must not be limited](proxy.md#the-gate-and-the-loops-lag).

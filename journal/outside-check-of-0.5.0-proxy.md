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
  By its code, the change between them cannot act on an upstream that takes 20 ms, but so few runs do not show that. The cause was not found, and no test reproduces it.
- **A proxy that starts in a backlog can still take it for polls,** if clients wait for longer than the timeout. That is the likely cause of the 44 purchases/s. `LateAnswersTest` has a test that is expected to fail.
- **A restarted room keeps the estimates of earlier tickets, even when idle.** After three restarts or pauses and a switch of controls, about 700 people waited for up to 100 s more at a nearly idle store. `WaitingRoomTest` has such a test.
- **The order is less exact than was documented:** 2 s, and 20 to 40 s after a restart. The first runs failed both, and the checker now has the measured 6 s and 60 s of docs/clients.md.

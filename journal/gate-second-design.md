# The gate, second design

## Problem

The [first redesign](gate-redesign.md) ended a collapse behind a retrying service, but it passed only weakened tests. With the tests of 0.4.0 restored it failed 33 cases:
deep slowdowns, healthy services, cold starts, mixed routes and slow errors. The task was to pass those tests with their limits, and keep the gains.

Figures are goodput over 20 s as a share of the capacity, on `SimulatedService` and `SimulatedStack`, as means of 12 or 16 seeds. I tuned on seeds 0 to 15, checked on 100 to 111, and publish 200 to 215.

## What changed

| first redesign | now | why |
|---|---|---|
| A t-test on capped means | Exact tests on how many requests have ended by each age | They need no ended request in the slower group, and no distribution |
| One limit, with rules for routes to leave it | A `RouteGroup` for each set of routes with similar delays | A trial of one route no longer hides another's overload. Two separate pools each keep over 80%, which 0.4.0 did not |
| A trial sheds at 75% of the timeout | It is enforced on evidence: a rise, or a stall at the healthy latency | Healthy services with tight timeouts were shed |
| The breaker opens at 10% errors, and learns to tolerate them | It opens at 50%, in start order, and tolerates nothing | 20% slow errors shed 7,138 requests, and now none. A failing miss does not fill a cache, so a real collapse passes 50% |
| A remembered limit keeps delaying | A remembered limit only starts the next trial sooner | One state less |
| Cheap routes take slots | They need none | 2 ms and 200 ms routes: 158% to 188% |

## Candidates

Each is on top of the last. Changes within a row were not measured apart.

| candidate | tenfold slowdown | 24-fold | tenfold, exponential | 30 routes, retrograde | healthy services that lose over 0.1% |
|---|--:|--:|--:|--:|--:|
| 1. Log-rank test; rise over three groups | 52% | 20% | 52% | 9% | Not run |
| 2. One rise among slow requests; bottleneck from normal traffic | 49% | 48% | 61% | 48% | 5 of 300 |
| 3. Log-rank as a CUSUM over ages; tracker by Little's law | 97% | 58% | 66% | 95% | 224 of 600 |
| 4. Exact tests at eight ages | 96% | 58% | 62% | 95% | 27 of 600 |
| 5. Two rises in separate ranges; compare with the latest delayed requests | 96% | 62% | 69% | 87% | 8 of 600 |
| 6. An unproven limit starts a request after 30 s; less headroom near the timeout | Not run | 65% | 68% | Not run | 1 of 600 |
| Final, on new seeds | 93% | 69% | 74% | 95% | 2 of 400 |

0.4.0 has 97%, 73% and 76% in the first three columns, and 0 of 3,000 in the last. So this gate passes its tests, but is a little worse on new seeds.
It is also worse in a 24-fold slowdown at 30% load, 35% against 55%, because it resumes from a low limit and grows slowly near the timeout.

## What each rule gains by itself

Seeds 100 to 111, shortly before the final version.

| without | case | with | without it |
|---|---|--:|--:|
| One rise among slow requests | Tenfold slowdown | 93% | 74% |
| Two rises | Retrograde service, started at five times its capacity | 94% | 0% |
| Comparing similar routes with each other | The same at twice, with 30 routes | 48% | 0% |
| `BottleneckDetector` | 24-fold slowdown | 66% | 36% |
| The stall rule | Lost in a table lock behind a cache | 4,643 | 7,664 |
| The breaker | Lost when the gate starts in a collapse | 15,084 | 25,599, collapsed |
| The remembered limit | Retrograde service | 95% | 94% |
| Lowering a trial's limit a second time. Deleted | Shared cores, started in an overload | 57% | 57% |

That 57% showed only on the new seeds: in half of them the trial stayed undecided while its delayed requests flooded the service. Those requests are a second experiment, upward, and using it gave 97%.

## A lock against a slower dependency

Until a request ends, the two look the same. If a service that answers within a share s of the timeout T must lose nothing, then (2s − 1)T of arrivals enter a lock, and must drain after it.
The tests of 0.4.0 need both extremes: no shed at 0.9T without a bottleneck, and 40% shed in the first second of a stall with one. So s is 1, or 0.64 on a route with a known bottleneck.
The proxy declares 0.67 for every route, since its upstreams often retry.

A waiting request costs the proxy no thread. So for the first 15 s of an incident it sheds nothing on arrival, and answers the queue when the incident ends. On the ticket shop's table lock,
the first redesign lost 5,878 requests and this one 3,974; that gain was not split by cause. The price is that refusals come after up to a timeout, so `shed_latency` fails.
With 6% of the timeout left for the service, a run that was short of CPU answered 4,715 requests late, so a fifth is left now.

I did not build two alternatives. Holding every request of a route with a known bottleneck would match a tuned HAProxy in the lock, but loses (2L − T) of arrivals when such a route's dependency slows to L.
Serving the newest request first keeps latency low, but saves only the spare capacity's share of the queue.

## Behind the proxy

A second stack, in Python, has 20 workers of 40 ms and no cache or retries. It gets 350 requests/s with a 1 s timeout. These are lost requests in single runs, before the fifth of the timeout was reserved.
The runs of HAProxy were invalid because the host was short of CPU, so they are only a guide.

| incident | the proxy | the best of two HAProxy configurations |
|---|--:|--:|
| A 4 s lock | 1,254 | 1,231 |
| Four times slower for 8 s | 1,794 | 1,739 |
| Three times the load for 6 s | 3,234 | 3,095 |
| A dependency of every request takes 450 ms | 9 | 2,295, one configuration |

Undeclared long polls lost 82 of 1,069 on the ticket shop. The first ones share the route of unlearned paths, which had been fast, so it stalled and its group held the polls' own route too.
A stall now limits only routes that usually meet their timeout. In 24 simulated bursts of 500 polls, the runs with sheds fell from 14 to 3, and the ticket shop lost 0 of 1,143.

## Wrong guesses

- **A CUSUM over ages is a valid test.** With a margin on one group, the two modes of a bimodal service each look like evidence. 37% of the healthy services shed.
- **Three rising groups exclude one step.** A step inside the middle group makes both comparisons rise.
- **Routes can be pooled while the gate delays them.** The gate releases short timeouts first, which orders the routes by latency.
- **The first completions give a baseline.** They are the fastest. It is now the mean of the first requests that started.
- **A lower slope is free.** At 0.15 s per second, a slow pool of two gained 3 points, and a healthy ramp lost 2,800 requests in a quarter of the seeds.
- **An estimate of the slope is better than subtracting it.** It lost 5 to 7 points, because the gate's own delay flattens the slope.
- **Half the size.** The gate has about 4,100 lines, against 4,600. Every rule in the table above but one is needed for a test of 0.4.0 or for the lock.

## Cost

`tryAcquire` and `close` take about 300 ns on one thread, and 450 to 1,100 ns when two threads contend at 500,000 requests/s, on busy cores. The lock spins before it parks; its gain was within the noise.
The test of 200 healthy services took 229 s, because a trial filtered its samples on every update, and updates followed the fastest route even when that was idle. It now takes 30 s.

## Many routes in an overload

A retrograde service of 30 routes that started in an overload stayed collapsed in a third of the seeds. Traces showed five causes. All of them come from each route having only one or two requests at the high concurrency,
and three end the same way: hundreds of waiting requests start at once. Figures are the mean share of the capacity from 12 to 20 s, over 40 seeds, each on top of the last.

| cause | change | twice the capacity | five times |
|---|---|--:|--:|
| | None | 64% | 65% |
| The earlier group cannot grow, so a trial whose latency fell thirtyfold timed out as healthy | An enforced trial whose mean fell, with a little evidence, goes to the tracker as `INCONCLUSIVE`. Its limit sheds only once a round has seen a queue | 70% | 63% |
| Baselines of seconds, measured in the queue, made the other routes look cheap, and those need no slot | The trial's requests bound the first baselines, and a measurement skips a route that had no request in it | 89% | 74% |
| Each stalled route sent a probe for hung requests every second, more than the service completed | One probe a second for the gate | 87% | 74% |
| The first route to meet its timeout 16 times made all others count as possible long polls | Only a route that did so before the trial | 90% | 81% |
| A route whose one request took 1 s left as "faster" than a delay of 4 s | Not if it reached half of its timeout | 90% | 93% |

The probe's row gains nothing alone, but without it the traced services never drained. On 100 new seeds the two columns went from 63% and 62% to 85% and 91%. At five times, all 100 have recovered after 40 s, against two thirds.
The worst of 100 tenfold slowdowns of an exponential service keeps 37% instead of 8%. Of 2,000 new healthy services, 6 lose over 0.1%, against 5.

These failed:

- Any lower mean as `INCONCLUSIVE`. A healthy bimodal service lost 15%, with an evidence of 0.1.
- No removal of slower routes from an enforced trial, and recent latencies or only verified baselines for the cheap routes' test. None changed a seed. I had guessed the cause before printing which rule removed the route.
- Growth that accelerates with each round without a queue: 35% to 38% in a 24-fold slowdown at a low load, and a point less in three other cases. There, 160 requests enter the pool before any is late,
  and take 10 s to drain. The trial's own delay hides the rise, since it holds back the requests that would show it.

## Still open

- The remaining false limits are mostly a speed-up during a trial on a bimodal service.
- At twice the capacity, about one retrograde service of 30 routes in 12 still fills with delayed requests before the rise is seen.

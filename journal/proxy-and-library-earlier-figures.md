# Figures of earlier builds of the proxy and the library

The manual has only figures of the current code. These are the ones that it had before, as they were published.
The proxy's overload figure was [too high](proxy-start-queue.md). Spring PetClinic, Vegas and the gate of 0.4.0 were not measured again.

## The proxy: losses

These are losses in `examples/ticket-shop/run INCIDENT FRONT`, on shared cores: one run each, or the range of several. The peers are few configurations. A star marks a run that was invalid for lack of CPU.

| incident | `marisol` | `haproxy:20:40` | `haproxy:8:1500` | `nginx:40` |
|---|--:|--:|--:|--:|
| `table-lock`, requests | 3,936 to 4,398 | 4,455 | 3,177 to 3,267 | 4,620 |
| `cache-restart` | 93 to 547 | 1,020 | 0 to 303 | 1,421 |
| `surge` | 2,937 to 5,971 | | | 6,146 |
| `slow-payments` | 0 | 2,238 | 4,878* | |
| `slow-uploads`, `long-polls` | 0 | | | |
| `people-and-bots`, of 2,352 purchases | 0 | 428 | 314* | |

## The proxy: speed

`benchmarks/proxy/run` compares it with HAProxy 2.6 on one virtual EPYC core, with 400-byte bodies and no TLS.

| client, upstream | requests per CPU second, as a share of HAProxy's: medians of several series |
|---|---|
| HTTP/1.1, HTTP/1.1 | 0.86 to 0.90, at about 35 µs each |
| HTTP/2, HTTP/1.1 | 0.73 to 0.81 |
| HTTP/2, HTTP/2 | 0.66 to 0.81, at about 15 µs each |

At 2,000 requests/s it added 0.13 ms to the median and 0.4 to 1.6 ms to the p99, and HAProxy 0.14 ms and 0.3 to 0.9 ms.
At five times its closed-loop rate on half a core, it answered 87% to 101% of that rate in three runs, and HAProxy 56% to 74% of its own.
A new process needs about 20 s of load, and a second core, to reach these speeds.

## Seven services

`benchmarks/run` measures the [library](../docs/library.md) in 2.5 hours, on Spring Boot 4.2, JDK 25 and two cores. It sends Poisson arrivals
with a 1 s timeout, at 70% load and then at 200% for 20 s.

These are answers per second in that overload, on a 32-core AMD EPYC VM whose other cores were busy. The gate ran once or twice on each service, and 0.4.0's three times.
Netflix's concurrency-limits 0.5.4 shows means of three runs on 4-core machines.

| service | this gate | 0.4.0 | Gradient2 | Vegas |
|---|--:|--:|--:|--:|
| Connection pool | 393 | 394-398 | 398 | 388 |
| CPU-bound | 291 | 289-320 | 240 | 356 |
| Retrograde: throughput falls with concurrency | 511-516 | 539-540 | 69 | 427 |
| 2 ms and 200 ms routes | 1,353 | 1,368-1,376 | 721 | 574 |
| Heavy-tailed | 388 | 389-399 | 396 | 231 |
| Latency rises fivefold, at 400/s | 396 | 396-402 | 387 | 397 |
| CPU-bound on virtual threads | 317-322 | 306-329 | 24 | 26 |

On this VM, Gradient2 answered 335 in one run of the CPU-bound service, so that row shows no lead. At a steady 70% the gate lost nothing, and it always recovered within a second.

## Simulated incidents

These are means of 16 seeds of `SimulatedService` and `SimulatedStack`. Slowdowns hit a pool of ten at 70% load, and show goodput over 20 s as a share of the capacity.
The API gets 800 requests/s, has a cache, and tries a service with an unbounded queue three times before it answers 504. Its gate has a `healthyTimeoutShare` of 0.67.

| incident | this gate | 0.4.0 |
|---|--:|--:|
| Fivefold slowdown | 0.97 | 0.97 |
| Tenfold | 0.93 | 0.97 |
| Tenfold, exponential service times | 0.74 | 0.76 |
| 24-fold | 0.69 | 0.73 |
| 24-fold, at 30% load | 0.35 | 0.55 |
| Lost to a 5 s table lock behind the API | 4,578 | Stays collapsed |
| Lost when the gate starts 8 s after that lock began | 14,939 | Stays collapsed |
| Random healthy services that lose over 0.1% | 2 of 400 | 0 of 3,000 |

## Spring PetClinic

On four cores with PostgreSQL 15, a query for 200 requests/s slows from 25 to 250 ms for 20 s. Over three seeds of an earlier build, a page without queries
lost nothing with the starter and 92-93% without. The slow route answered 728-753 of a possible 800 requests, against 51-61.

## The seat service

With JDK 17, `library` ran on six EPYC cores, the others on 4-core machines.

Lost requests and recovery time, for seeds 1-3:

| incident | `none` | `netflix` | `semaphore` | `library` |
|---|--:|--:|--:|--:|
| Redis is down for 5 s and returns empty | 13,296-13,438; stays collapsed | 1,904-2,017; 1.7 s | 1,386-1,487; 1.2 s | 79-117; 0.0 s |
| A 5 s table lock | 13,130-13,218; stays collapsed | 2,510-2,793; 2.8 s | 1,512-1,615; 0.5 s | 257-275; 0.0 s |
| Three times the load for 8 s | invalid | 6,560-6,774; 0.5 s | 946-1,046; 0.0 s | 0-10; 0.0 s |

Without protection the load generator fell behind in the surge, so the script exits 3. Of the library's loss in the table lock,
230-245 are bookings, which need that table.

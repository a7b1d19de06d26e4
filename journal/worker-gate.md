# Admission for blocking services

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

## Problem

The controller predicts delay from a queue that it can see. In a servlet application the queues are inside
the container and the connection pool, so every request would look started, with a long service time.

## Options

| option | why not, or why |
|---|---|
| Infer the queue from latency | Needs a baseline, which drifts under overload |
| Suspend waiting requests and dispatch them later | Blocks no thread, but a filter mapped only to `REQUEST`, such as authentication, is skipped on the later dispatch |
| **Block in a fair semaphore sized like the pool** | Moves the pool's queue to where it is measured, and changes nothing else |

Only the last was built. Blocked waiters could use up the container's threads, and requests would then queue
unseen, so the gate has a hard cap on waiters as well.

For gRPC the worker is taken when the request has fully arrived and released when the service closes the
call. Releasing in `onComplete` would let a client that does not read its reply hold a worker.

## Result

The first example, on Jetty and PostgreSQL: 250 requests/s on a capacity of at most 500, two immediate retries, and a
table lock from 10 to 15 s. One run each, on a busy machine. Share of requests answered:

| seconds | 0–5 | 5–10 | 10–15 | 15–20 | 20–45 |
|---|---|---|---|---|---|
| off | 100% | 100% | 1.5% | 0% | 0%, at 750 attempts/s |
| on | 92.6% | 100% | 2.3% | 94.6% | 100% |

The 7.4% lost in the first window is a cost of the filter. The JVM is cold and its first requests are slow,
so the gate sheds a backlog that the unprotected service worked off within its retries.

## Defaults that did harm

Found by using the library from Spring Boot on Tomcat, and from gRPC. The semaphore became a queue of futures, since a
thread blocked in a semaphore can be neither cancelled by gRPC nor simulated.

| problem | options | chosen |
|---|---|---|
| Tomcat closes the connection after a 503 | Its list of such statuses is not configurable | 429. Twenty sheds use one connection; with 503, more than ten |
| Observe-only mode queued | Count only on arrival: sees no queue, so no sheds. Hold a shadow worker for the real duration: inflated by the contention that the limit would prevent | A shadow that holds its worker for the mean time of requests that started within the limit. Within 2% of enforcement at three times a fixed limit's capacity |
| Cancelled work left the gate | Hold until the service closes the call: leaks if it just stops | The same, with a timeout |
| gRPC's retry policy ignored the budget | Cancel the call when a retry starts: by then the attempt exists. Pay at each failure: charges statuses that are never retried | Reserve at the failure, pay at the retry, and add a pushback trailer without credit. 200 failing calls make at most 210 attempts instead of 800 |

## Routes, and hits behind misses

A limit for each route was not built: routes that share a pool would each raise their limit to take the others' share.
One limit is shared by weight instead. Equal weights were a mistake, since a critical route then got only half of the workers.

Hits and misses share a route, so they need a gate around the pool. Two nested adaptive limits would not find each other:
the inner queue absorbs what the outer limit adds, so the outer one sees no gain. A request inside the inner gate therefore
lends its outer worker. The starter leaves `gate-data-sources` off, because a 429 from the middle of a handler is only safe
for one transaction or an idempotent handler.

## The queue before the filter

On virtual threads a CPU-bound service queues in the JVM's scheduler, and the gate sees as many requests as there are
cores. A probe task would go to another of the scheduler's queues than Tomcat's tasks do, so each task is timed from its
submission instead. The executor is wrapped through Tomcat's own API, which is the same on Spring Boot 3 and 4.

## The nested query at a full gate

The first repeat of the deadlock load never filled the gate, since it had no bottleneck. With three slots behind the 60 connections, 25 clients on Spring Boot
brought the limit to 8. Up to 17 transactions waited, in 368 of 590 samples, and all 4,184 requests were answered. That needed 12 s of uneven
arrivals first: 25 clients without think time show only one concurrency, and stayed unlimited. `GatedDataSourceTest` fills a gate directly.

# An outside check of the gate

A model tester who wrote none of the code ran the library on real processes: Spring Boot 4.2.0 or plain Tomcat, JDK 25, three cores shared with the load generator.
Each figure is one run. The *redesigned gate* is that of commit 331f1549, which is [held back](gate-redesign.md).

## A database's shed reaches the client as 429

Spring Security's `UserDetailsService`, a form's converter and a `Callable` that catches every exception each query a gated HikariCP pool of 4 connections for 40 ms, and then insert a row.
The load is 35 requests/s for 5 s and then 210 for 15 s, on a capacity of about 100.

| gate | 200 | rows inserted | 429 | 401, field error or other | permits left | `shed` metric |
|---|--:|--:|--:|--:|--:|--:|
| In use (1aa1947f) | 1,658 | 1,658 | 1,625 | 0 | 0 | 1,630 |
| Redesigned | 1,601 | 1,601 | 1,682 | 0 | 0 | 1,693 |

A wrong password on the idle service gets 401. The metric is slightly above the 429s. By the code, it also counts a refused later connection, whose request then waits in the pool and succeeds.

## Broken in the redesigned gate: a paused probe keeps the breaker open

`FailureBreaker` counts probes in the order of their starts. A probe that waits for its client neither ends nor becomes overdue, so no later success counts.
The route stays at four probes until that client finishes.

A route has a pool of 10 × 20 ms, answers 504 after a wait of 600 ms, and gets 300 requests/s. The pool is locked for 4 s.

| uploads of 25 s | lost from 2 s to 20 s after the lock |
|---|--:|
| None | 0 of 5,390 |
| 30 sent during the lock, of which one was admitted | 1,909 of 5,390 |

A first attempt with a 2 s lock and 5 uploads lost nothing, probably because the two admitted uploads started after the probes that closed the breaker.

To reproduce it on a `WorkerGate` alone, use batches of 7 requests with a 1 s deadline:

1. Run 50 batches of 20 ms that end in `close()`, and four of 300 ms that end in `closeAsFailure()`.
2. Acquire one permit and call `pause()`.
3. Run more batches of 20 ms. `tryAcquire` admits 4 of each 7 until the paused permit is closed.

A possible fix, not tried: skip a paused probe in the order, without counting it as a success.

## What held in the redesigned gate

| case | result |
|---|---|
| 10 uploads/s of 3 s beside 300 requests/s, with and without an earlier overload | None lost during the uploads |
| Bursts of 80 and 150 requests on the idle pool | 0 of 1,380 lost |
| Three pauses of the process for 300 ms, at 60% load | 0 of 2,972 lost |
| Two thirds of a 200 ms route's requests state a timeout of 150 ms | 0 of the other 1,464 lost |
| A retrograde service of capacity 300/s starts at 1,500/s | 7, 98, 245, 252, 249 and 253 answers/s in windows of 5 s |
| Critical requests among hits and misses | 0% shed, and 62% of the normal misses |

Reading the queue, the loans and the servlet filter showed no leaked permit or deadlock. Long polls, hung requests, background work, fan-out and gRPC were not run.

## The replaced read-back assertion

`ReportedResultTest.readsBackOnlyAfterBookingsInServiceHaveFinished` now checks the sample before the [read-back](read-back-before-store-was-idle.md), where it checked the last one.
In four seeds, both assertions always fail if `QueueDrain` ignores `IN_SERVICE`. With the correct drain the new one always passes, and the old one fails twice, on a read-back query that is still in service.

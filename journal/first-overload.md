# What the JVM compiles at a first overload

## Problem

A node that runs out of CPU runs code that has not run before, and compiles it within the same quota. The simulation charged 80 ms for that with C1, and 650 ms with C2.
Two gateways at 0.03 cores and 2,100 requests/s lose nothing without that charge, and 76% with it, since the retries that it causes keep them overloaded.

## What runs

Real processes on an AMD EPYC, one node in each tier, 1,500 requests/s, and a `cpu_limit` fault of 4 s on each tier in turn. The figures are the CPU time of the compiler threads in the 6 s from the fault,
from `schedstat`, and the classes that `-Xlog:class+load` shows in that time.

| node, with C1 | before: ms | classes | after: ms | classes |
|---|--:|--:|--:|--:|
| Gateway, h2c | 45, 34 | 23, 3 | 24, 23 | 0, 0 |
| Gateway, HTTP/1.1 | 27, 14 | 9, 7 | 33 | 2 |
| The same gateways at their second overload | 8, 10 | 0, 1 | | |
| Booking | 17, 12, 7, 8 | 3, 0, 4, 4 | 11, 10, 8 | 0, 0, 4 |
| Cache | 19, 18 | 3, 3 | 15 | 3 |
| Store | 23, 29 | 14, 14 | 20 | 7 |

The guess was deoptimization. There was almost none: three methods in one HTTP/1.1 run with C2, and none with h2c, since the nodes already run without uncommon traps.
The cost is new classes and lambdas, which are linked on the event loop, and methods that reach their 200th call.

## Change

The self warm-up now switches to short timeouts, and meets a failing tier and three short stalls before its backlog. Its long stall went from 250 to 110 ms to make room.
It uses the scenario's protocol. Before, a restarted gateway met its first HTTP/1.1 request with none of that code loaded.

That removes the class loading of a gateway, and about 40% of its compilation over h2c. Over HTTP/1.1 the compilation did not fall measurably. What remains is a tail of rarely called methods:
a healthy gateway also compiles for 2 to 6 ms in each second of its first minute. The simulation now charges 50 ms, which is 1.5 times the highest figure, since its other costs are those of a slower machine.

## C2 is not solved

A gateway with C2, at 6,000 requests/s and 0.05 cores, compiled for 360 ms (HTTP/1.1) and 920 ms (h2c) in 8 s, and with h2c that took 60% of its quota. But it also compiled for 70 to 110 ms in each second
before the fault. Methods that run once for each poll or booking reach C2's threshold over minutes, and each takes up to 300 ms with its inlined callees. No warm-up of a few seconds ends that.

| idea | why not |
|---|---|
| A compiler directive that excludes C2 while the loop is throttled | The exclusion is permanent for each method that it meets, and a saturated host would leave the request path in C1. In 47 stored incidents with late failures, charging 100 ms instead of 650 changed none |
| Warm up on the simulated runtime, which needs no real time | It would load a second implementation of every runtime interface, and so undo the devirtualization of their calls |
| A lower priority for the compiler threads | A quota counts them all the same |

# A healthy slow route was shed

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. A route that slept 400 ms, at 80% of Tomcat's 200 threads, lost 47% of its requests.

**Cause.** At 180 busy threads, a request older than 350 ms counted as a stall, and the limit fell to a quarter without verification.

**Fix.** A route loses the last tenth of the threads only if a request takes over twice its longest recent latency. Otherwise it loses the last 2%. The limit falls
only if the route is over twice as slow as with idle threads, and is then verified. A refutation sets a new reference latency.

**Test.** `SharedThreadsTest.doesNotShedASlowRouteWithoutABottleneck`.

**Cost.** `AdmissionRequest` has `busyThreadShare` in place of `isServerFull`. A CPU-bound service gets its first limit slightly later.
On a busy machine, `benchmarks/run` gave it 329 and 326 answers/s for seeds 1 and 2, against 305 and 344 in 0.3.0. One run of each other service was in or above its published range.

**Second test round.** A model tester showed that one hung request cost the route the last tenth again. Hung requests now count only above a tenth of the running ones
(`oneHungRequestDoesNotMakeASlowRouteStalled`).

**The last 0.1%.** Random bursts at 80% load reach the last 2% of the threads. They are now refused only once a request has waited 20 ms for a thread (`randomBurstsOfASlowRouteMayUseEveryThread`, where 58 were shed).
So while a slow route is overloaded, other routes can wait that long.

# A service that started in an overload stayed collapsed

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Known from simulation, and shown on a real server by a model tester. A service whose throughput falls with concurrency, started at five times its capacity, answered nothing.

**Cause.** About a dozen requests complete before the collapse. Every detector needed more completions, or an earlier service time.

**Fix.** `SurgeDetector` tests whether the few requests that completed were the first to start, counting the running ones by their age. It applies only
at a gate's start or after the arrival rate has doubled. Its limit is verified like any other.

That alone failed one of three real runs. A cold JVM took up to 730 ms for its first completion, and had admitted 830 requests by then. So `SlowStart` holds
a cold server with a queue for its threads at 256 requests, plus one for each completion, for 2 s. If completions cease meanwhile, it sets a provisional limit.
Six of six real runs then recovered within 15 s.

**Failed attempt.** The rank test alone made 7 of under 6,000 healthy services shed: a slowdown within a burst has the same ranks. So most completions must be among
the first 56 starts, and after a gate's first surge their own latencies must rise.

**Test.** `SurgeDetectorTest`, `SlowStartTest` and `HealthyServiceTest.doesNotTakeASlowdownInASurgeForContention`.

Goodput of the retrograde `SimulatedService` over 40 s as a share of its capacity, from 16 seeds:

| start | before | after |
|---|--:|--:|
| Twice the capacity | 0.91 | 0.99 |
| Five times | 0.00 | 0.95 |
| Five times, on five routes or after light traffic | 0.00 | 0.90 |
| Ten times | 0.00 | 0.78 |

**Cost.** A 24-fold slowdown went from 0.74 to 0.73. Speed was not measured. Running work cannot be interrupted, so recovery waits for what was admitted
before the evidence. The slow start can delay a healthy cold server's requests by up to 2 s, once, and those with less time expire.

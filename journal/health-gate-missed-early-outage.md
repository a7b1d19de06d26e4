# The health gate missed an early outage

Found by a model tester. A service that failed every request for 0.7 s in a run's first 2 s got the fault, and passed.

**Cause.** A window of 3 s failed only if its last second had a loss, and the first full window ends after such an outage.

**Fix.** Every full window counts.

**Test.** `ServiceHealthTest.admitsNoFaultAfterAnOutageInTheFirstSecond`.

**Cost.** A service that is still cold at time zero needs a longer `warm_up`.

# A limit was confirmed without evidence

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model's search over 6,000 seeds of `HealthyService`. Two heavy-tailed services without a bottleneck lost 9% and 20% of their requests.

**Cause.** An undecided experiment confirmed the limit if the mean latency had fallen at all, which one outlier or a few running requests achieve.
The experiment also went on for 26 s while the requests that it delayed expired.

**Fix.** Confirmation needs two standard deviations, in the sign test or in the mean of equally censored pairs, or else a backlog that outlasts the experiment.
Once a waiter has expired, an experiment without a sign of improvement ends after one round. The second service now loses one request of 5,000. The first had
stopped shedding through earlier changes to the gate.

**Failed attempts.** An uncensored mean gave that healthy service 1.9 standard deviations. Ending on the censored mean alone withdrew true limits of a route with hits and misses.
Verifying the limit of a known knee too took the worst of 16 tenfold slowdowns from 0.91 of the capacity to 0.43, so a knee still counts as evidence.

**Test.** `HealthyServiceTest.doesNotConfirmALimitFromAHeavyTail` pins both seeds. Services with repeated slowdowns again reach a concurrency of 2,000, not 500.

**Cost.** Contention of a minority is confirmed later, since censoring must end first. No simulated overload lost over 0.01 of its capacity.
An experiment still delays requests, and one with a tight deadline can expire.

# No sample was taken for success

Model testers found kinds of request that were "recovered; lost 0 of 0", in runs that exited 0.

| input | now |
|---|---|
| A rare critical request, broken for good, beside a population with a journey | The run is `invalid` |
| A step that no journey reaches, since every train is sold out before it | The run is `invalid` |
| A request that only `unwelcome` riders send | It is not among `request_kinds` |

Reading the rule gave two more: bookings with a share so small that none arrived, and a population without a request before the trigger.

**Cause.** The checker did not know what the scenario sends, and guessed from the record. With any journey, the least sample of every kind was 0, because a login or a step after a sold-out train may have none.

**Fix.** The runner records the kinds and populations that welcome riders send in a healthy run. Each of them, and each step, needs five requests after the trigger. A population with a share of 0 is `invalid`
itself, and does not affect the run. A chain's run lasts until 20 requests of each kind and 20 starts of each population are expected, which counted all riders together before. Earlier logs are judged by the earlier guess, except for their steps.

Exempting the steps after a sold-out train was the earlier choice, and a test required it. But such a run shows nothing about bookings, which are what an overload loses first. That test now has a train that sells out for four riders of five.

**Cost.** A scenario that sells out completely needs more seats. One with a rare population runs longer, by at most 15 minutes.

**Tests.** Three cases of `LoadTailTest`, and `PopulationTest.needsASampleOfTheStepsAfterASoldOutTrain`.

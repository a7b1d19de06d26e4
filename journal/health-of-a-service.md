# The health checks of a service, and the progress table

**Found by** model testers.

| how it showed | cause | fix |
|---|---|---|
| Under a rate that rises from time zero, a command ran after 12 s of zero goodput, and the run passed | The watch ended at the trigger's start, which a ramp puts at 1 s | It lasts until the first fault |
| A service that takes 1.2 s was "down" for a population with a timeout of 5 s | The probe used the scenario's 1 s | Each population's timeout |
| A service that refuses its bots was "unhealthy" | The probe sent the requests of unwelcome populations | It leaves them out |
| With `--hosts`, the run after a failed `stop` applied its fault again | Each run's failure was recorded, and the series went on | A run that fails after its fault has started is the last |
| Behind the waiting room the progress table showed 100% goodput, and the result 3.5% | The live counts left out a request that got a ticket, and the checker counts it as lost | The live counts follow the checker |

The watch also ends a run early if goodput is under 97% for 3 s. Extending that check too would end a run whose profile has a short spike long before the fault. So after the trigger's start, only the 10 s before the fault count.

**Two mistakes of the first version,** which I found by reading the other users of the live counts. The chain's watchdog shares the count of early losses, and would have ended a valid run for the losses of its ramp; the later time now applies only to a service.
A sweep's early stop would have taken a waiting room's polls for a collapse; it now leaves such runs alone, so they take their full time.

**Cost.** A run whose ramp has already overloaded the service at its first fault exits 3, as the manual says. Leave out the fault to test the ramp alone.

**Tests.** `ServiceHealthTest`, `runsNoFurtherFaultOnTwoHostsAfterAFailedStop` in `OwnServiceIT`, and `returnsWithTheLatestTicketAndKeepsItOnLaterSteps` in `JourneyEngineTest`.

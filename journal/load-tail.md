# The end of the load faked a recovery

A model tester found two false passes with one cause: the evidence ended too early.

| input | before | now |
|---|---|---|
| Riders with a timeout of 30 s and retries after 3, 6 and 12 s, whose retries sustain an overload | `recovered`, with a goodput of 1.0 and only wasted store work in the same last 10 s. A service had no success in those 10 s. `sweep` gave 220 requests/s as safe, and 125 with longer runs | `collapsed`, with a final goodput of 0 |
| A journey with 14 s of think time before ten requests, of which 4% fail for good | `recovered` after 14.5 s, with a `journey_goodput` of 1.0 | `degraded`, with 0.65; the service's own log has 276 of 421 |

**Cause.** Arrivals stopped with the measured period. That ended the overload, the open retries succeeded, and goodput credited them to their arrival time. A journey that was cut off between
two steps counted as not lost, and every journey that started after the recovery window was.

**Fix.** The load goes on until every generator of every host reports that each request and journey of the measured period has ended. The arrivals are the same seeded stream, so the measured ones are unchanged.
The tail is recorded, since its bookings take seats that later reads show, and the safety checks cover it. Nothing else counts it, so all control sets still have the same `request_count`.
A journey that is unfinished when the tail ends is lost. The event log is at version 6: it has a `load_stopped` event, without which the checker counts as before.

| option | why not |
|---|---|
| Lengthen the measured period by the timeout | The "recovery" moves to the new end, and the timeline still ends at 100% |
| Judge only up to one timeout before the end | It takes the period after the recovery window away, which is only 10 s |
| Judge journeys by their end | Those that end after the window began before it, and met the trigger |
| A fixed tail of the longest possible journey | 200 steps with a timeout of 30 s would add 100 minutes to a run whose journeys take a second. That time is only the tail's limit |
| End the tail of a collapse after one timeout, when every measured request is lost or answered | Built first. But late answers decide between `degraded` and `collapsed`, and a later attempt could still be answered because the load had stopped |
| Count the tail's requests in the totals | The totals would differ between control sets, since the tail's length does |

At first the tail followed the rate profile. A model tester's profile had a peak just after the measured period, which lost 1,764 journeys of a run with no lost request. A dip there could
equally have ended a collapse. The tail now keeps the period's last rate.

**Cost.** The tail's length in simulations, one run each:

| run | measured period | tail |
|---|--:|--:|
| Without journeys, recovered (`store-cpu`, `gateway-cpu` and the two autoscalers) | 93 to 170 s | 15 to 25 ms |
| The same, collapsed | 93 to 155 s | 4 s; 6 s for `gateway-cpu` |
| `on-sale`, recovered; collapsed | 110 s | 7.9 s; 10.9 s |
| `national-release` at a tenth of its rate, recovered | 96 s | 30 s |

**Tests.** `LoadTailTest`, `RunSequenceTest.stopsTheLoadOnlyOnceTheMeasuredPeriodIsDecided`, and two cases of `PopulationTest`.

The tail no longer waits for journeys of which the final period has a conclusive sample; see [The time after the measured period](after-the-measured-period.md).

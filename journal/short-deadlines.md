# One rider's short deadline shed the others

Found by a model tester. 24 bookings/s with a `Request-Timeout-Ms` of 16 to 24 got about a tenth of other riders' uncached reads shed, at 78% load.

`ShedPolicy` kept one state for all requests. A queue that was too long for a 20 ms deadline counted as crowding, as an overload, as shed hedges or as a
refusing next tier, and each lowered the limit of requests that had a whole second. An `Episode` now has levels of timeouts, a quarter apart, and an
event counts only for its own level and shorter ones.

Ignoring all timeouts under the default would have been simpler, but a service whose callers all have a short one would then never see an overload.

A second model tester showed that this let reads displace bookings again, if all bookings had a timeout of 750 ms. So critical requests whose timeout a fifth of all
arrivals share do lower the limit of every read (`criticalRequestsWithAShortTimeoutPrecedeOthersIfTheyAreMuchOfTheLoad`).

The tests are `criticalRequestWithAShortTimeoutShedsNoOtherRequest` and `shedsOfShortTimeoutsLeaveOtherRequestsTheirBurstLimit` in `AdmissionControllerTest`.

Cost: 240 more longs for each controller. The backlog in replies is that of the default timeout, so if every rider sends a shorter one, the shard sheds fills
that the booking nodes would have withheld.

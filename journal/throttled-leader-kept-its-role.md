# A leader that had lost its CPU kept its role

**Symptom.** Found by `marisol search`. With only the leader limited to 0.05 cores, 298 to 1,743 bookings were lost in five seeds, until a stall outlasted the election timeout.

**Cause.** A lagging leader did not compare itself, since an idle follower always looks better.

**Fix.** `CpuShortageDetector`: a leader hands over after three consecutive ticks of over 70 ms, if it has had 2 s without one in this term and its request
rate is under 1.5 times the earlier one. A successor under the same limit never has those 2 s, and keeps the role. The five seeds lose nothing.

Handing over at any two such stalls took the elections of 50 incidents with a limited store from 40 to 201.

Two ticks were too few: a model tester stopped all nodes twice for 80 ms, and each time a healthy leader handed over and bookings failed (`CpuShortageTest.twoStallsOfEveryReplicaLoseNoBooking`).
With four, one of the five seeds lost 153 bookings.

**Tests.** `AvoidableLossTest.leaderOutOfCpuIsReplacedBeforeBookingsAreLost`; `StoreIncidentsTest.keepsLeaderWhoseShardIsOutOfCpu` for a surge.

**Cost.** If all replicas lose their CPU at once, there is one useless transfer, which can cause a further election. `replicasOutOfCpuKeepCommittingBookings` loses
4,094 requests against 3,566. The successor is the first follower that the backoff allows, whatever its own CPU.

**Later.** The third stall was counted only when the tick's timer ran, after the backlog had been read, which took the leader another stall. It is now counted at the first request.
Seeds that lose 50 bookings or more fell from 6 to 2 of 160. The loss is of retries that are denied after the handover, so it depends on the booking node's credit:
once gateways answered reads from their own caches, it was 13 of 40. In that state, two stalls instead of three gave 2 of 30, and a handover that does not wait for its commits 6 of 30. Neither was kept.
With credit for the gateways' answers, none of 30 seeds does.

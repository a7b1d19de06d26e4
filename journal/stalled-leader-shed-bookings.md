# A leader with steal time shed bookings that had time

**Symptom.** In `national-release` on 24 machines, one leader's host lost 3.8 of its 8 cores in stalls of 10 to 100 ms. Before any fault it shed 561 bookings and lost no read, with its workers half idle.

**Cause.** A lagging leader sheds a booking if its pending commits would take over 30% of the remaining time at the recent rate of commits. That rate is the capacity only while replication is saturated.
Otherwise it is the arrival rate, and the prediction is merely the commit latency. On real processes whose threads stalled after their waits, this rule refused 53 bookings, and no other rule of the store refused any.
A typical one had 960 ms left, with 33 bookings pending and commits of 213 ms. The machines' records do not name the rule that shed theirs.

**Fix.** The rule applies only with more pending bookings than one request to a follower carries, 1,024. Fewer wait for one round, and are refused only if a commit would miss their deadline.

| simulated, one run each | before | after |
|---|--:|--:|
| Lost bookings with commits of 320 ms and a leader that stalls | 153 | 0 |
| 33 stored incidents with a store short of CPU: lost requests | 41,213 | 41,448 |
| Their lost bookings | 2,586 | 2,505 |
| Their late failures | 52,489 | 53,540 |
| Surges of bookings on replicas of 0.2, 0.1 and 0.05 cores: lost bookings | 54,627; 21,612; 13,225 | 47,761; 21,817; 13,478 |
| Their late failures | 63,549; 22,782; 16,613 | 58,608; 36,228; 19,389 |

**Cost.** The last row: a shard that commits under 3,000 bookings/s for lack of CPU begins to shed later. The time per commit on the replication loop would tell the two cases apart at any rate, and was not tried.

**Wrong guess.** That leader also shed 4,000 to 32,000 queries/s with a queue of 1 to 9 ms, which looked like the same defect. A real leader with such stalls shed half of its queries too, and no rider lost a request.
So they are probably refreshes and hedges, which yield to the burst after a stall.

**Left.** That leader kept its role, although its followers were on quiet hosts, and its shard lost 7,446 reads after the caches restarted. A leader hands over only after [2 s without stalls](throttled-leader-kept-its-role.md) and then three late ticks in a row.
A real leader that stalled from its start on kept its role here too. Looser conditions have caused useless elections, and none was tried again.

**Test.** `StalledLeaderTest`.

# Moving leadership for the callers

## Problem

Raft keeps a leader that replicates well and serves nobody. In 0.1.0, a leader cut off from its callers lost 72,613 requests
in 10 s, and one that was 100 times slower lost 3,791. No absolute threshold separates a slow leader from a slow store, so
the leader must compare itself with its followers.

0.2.0 had one rule for each kind of fault. Each ignored the others: a leader that failed 5% of its requests handed over to
followers that were ten times slower, 11 times in a row, and 1,235 bookings were lost. The rule for errors read a counter
that only the fault injector raises.

## One score

The score is the expected time to a successful answer; `Performance` has the formula. Callers report failures and delay.
That incident now loses nothing. On 500 searched incidents with faults on a store of 3 or 5 replicas (`--vary all`, at most 4,000
requests/s, seeds from 150,000), the loss fell from 50,540 to 48,172 requests and from 4,667 to 4,295 bookings. Most of the rest is not the leader's.

Each part removed alone, on 400 such incidents that nothing was tuned on (seeds from 170,000):

| removed | lost requests | lost bookings | elections | incidents with a broken promise |
|---|---|---|---|---|
| Nothing | 74,383 | 2,001 | 254 | 24 |
| Every transfer | 80,254 | 2,837 | 147 | 30 |
| Callers' reports of failures | 78,193 | 2,222 | 231 | 26 |
| Callers' reports of delay | 75,364 | 2,342 | 244 | 25 |
| The margin for chance | 75,309 | 2,047 | 1,262 | 42 |
| The second measurement of the leader | 74,354 | 1,997 | 345 | 26 |
| Utilization in the score | 74,400 | 2,018 | 246 | 25 |
| The backoff after an undone transfer | 74,378 | 2,001 | 253 | 24 |
| Repeating a close trial with 16, 64 and 256 probes | 74,323 | 2,005 | 247 | 27 |

The last was deleted: on the earlier 500 incidents it also gained nothing, and broke 9 promises against 5. Without it a leader
with exponential or heavy-tailed service times must be tens of times slower before it is replaced. Utilization gained 2,267 requests on
those 500. The backoff gained nothing on either set, and stays because it bounds the transfers when callers disagree about whom they reach.
The second measurement keeps a fault of all replicas from moving leadership when it ends: 0 transfers in five such faults with 40 seeds each.

## What failed

| attempt | result | fix |
|---|---|---|
| Probe a follower for errors only if the leader has some | Leadership went back and forth 8 times between a slow link and 7% errors | Always probe, and remember failures across trials, since repeated small samples soon pass by chance |
| Measure replication on the replication loops, as a sync plus a round trip | The leader's own syncs made it look slower: 5 to 7 transfers on uniformly slow disks | Ask the query loops, and take the maximum |
| Probe whenever services exceed the lowest time ever seen | The warm-up runs 50 times faster, so real leaders probed for ever: 9,300 wake-ups/s against 6,100 | A trial resets the baseline |
| Let each measurement win on its own | At the end of a uniform delay, the first won on delay and the second on a random service time: 3 transfers in 10 seeds | Take the better of the two in each component |
| Report every `UNAVAILABLE`, timeouts included | 927 reports a second to a leader that was out of CPU | Report only prompt failures |

## A shard that is out of CPU

An idle follower under the same CPU limit always looks better than its leader. A probe would have to burn the follower's whole
burst allowance to show otherwise. So a leader whose loop lags does not compare itself. On 100 searched incidents with a
limited store, that alone cut elections from 409 to 77 and the loss from 96,961 to 95,593. It has a price when only the leader is
limited: with 1,500 bookings/s and 0.05 cores, 1,946 bookings against none. A leader that stalls for 200 ms is still replaced by an election.

A surge to 12,600 bookings/s for 5 s on replicas of 0.2 cores, simulated; each row includes those above:

| change | lost requests |
|---|---|
| None | 55,877 |
| The limit on pending bookings sheds, complaints are relayed once a tick, and callers pace their leader searches | 41,008 |
| A lagging leader bounds its replication queue to 30% of the remaining time (50%: 43,047; 70%: 48,202) | 38,911 |
| The ledger is saved every 512 bookings. The costs were recalibrated and the callers changed before this row | 30,625 |

The snapshot was the surprise: its 8,192 bookings took 30 ms of CPU, which at 0.1 cores is longer than the election timeout. On real
processes the same surge went from 51,669 lost and two elections before the last row to 17,155 and none, one run each. A third of the refusals
still take over 50 ms: they share the process's quota with replication.

A tick of 7 ms for short rider timeouts was deleted. With 25 ms, 60 CPU-limited incidents with timeouts under 1 s lost 29,876 instead
of 35,368, with 40 elections instead of 931. Without CPU limits, 228 such incidents lost 38,986 instead of 38,852.

## Trials that a throttled leader kept abandoning

A leader that polls less often allows trials only while its services are slower than a tick. With services near that bound, the average of four crossed it every few ticks, and each time ended the trial.
One slow average now allows trials for 200 ms, as one failure does. In six seeds of `CpuShortageTest.faultyLeaderIsReplacedWhileItPollsLessOften`, with its slowdown cut to 4 s, the loss fell from 34 to 647 bookings to 23 to 54.

# Store elections

## Problem

A shard must take bookings within 0.5 s of losing its leader, and must not elect after a 100 ms stall or because a
replica came back. MicroRaft's timeouts are whole seconds.

## Options

**Scale MicroRaft's clock and scheduler.** This was the plan, and it needs only the stable API. Reading the source ruled
it out before it was built. A local stall counts as a silent peer. A candidate that times out raises its term with no
pre-vote, so it deposes the leader when it rejoins. A closed connection cannot start an election. A leader never lowers a
match index, so a wiped follower is stuck until the next election. The backoff timer would wake a busy leader 80 to 160
times a second.

**Drop its timers and drive it from one 25 ms tick.** Chosen. The cost is a dependency on `RaftNodeImpl`.

## Avoiding split votes

Milliseconds from the fault until a successor serves, simulated, 1,000 seeds each, as median / p99 / maximum:

| fault, replicas | all campaign at once, the worse one yields once | followers take turns, 50 ms apart |
|---|---|---|
| kill, 3 | 3 / 4 / 128 | 3 / 4 / 72 |
| kill, 5 | 4 / 154 / 454 | 4 / 5 / 17 |
| pause, 3 | 210 / 227 / 228 | 210 / 227 / 297 |
| pause, 5 | 210 / 228 / 602 | 210 / 227 / 229 |
| leader cannot receive, 3 | 336 / 352 / 355 | 336 / 353 / 422 |
| leader cannot receive, 5 | 337 / 497 / 769 | 335 / 352 / 410 |

Turns won on the worst case. They would cost a tick when the first request arrives just before the voter notices the loss
too, so a voter keeps that request and answers it then. The second column also has a shorter vote timeout (75 ms, from 100).

Turns fail when a round trip is longer than a turn. With 200 ms added on every replica, all three became candidates, and
the shard needed a median of 5 terms and 5.0 s. The first guess was that candidates gave up too soon. Letting them stay
candidates during the next pre-vote changed nothing by itself (5 terms, 5.0 s). Yielding to a better campaigner, for at
most 2 s, on top of that gave 1 term and 1.8 s. The bound is there because the better one may be unable to receive.

## Suspending the leader

That last election could be avoided with a quorum timeout above 400 ms, but the same timeout sets the failover time of a
leader that cannot receive. So the two jobs were split. After 325 ms the leader stops serving, tells its followers and
sends nothing more, which is all that a failover needs. It keeps its term for another 250 ms and resumes if the responses
arrive. A follower now also ignores a pre-vote grant once it has heard from the leader again; MicroRaft counts it.

Latency added on every replica, simulated, 300 seeds each (a third with five replicas):

| latency | seeds with an election, before | after | median ms without a serving leader, before | after |
|---|---|---|---|---|
| 150 ms | 1 | 0 | 0 | 0 |
| 200 ms | 298 | 0 | 1,830 | 80 |
| 250 ms | 298 | 0 | 2,230 | 180 |
| 300 ms | 298 | 298 | 2,630 | 2,880 |
| 400 ms | 300 | 298 | 3,430 | 3,680 |

The failover of a leader that cannot receive is unchanged: median 339 ms and maximum 453 ms on both. The cost is up to
250 ms when the election happens anyway and needs the old leader. A first guess was that this would also spare the
election after all followers stall for 450 ms. It does not: they wake to the announcement and campaign before the
leader's next tick.

## Equal logs before a suspension

With 300 seeds instead of 12, `StoreElectionTest` failed its 420 ms limit for a leader that cannot receive. The message
trace of seed 69 shows why. That leader keeps appending bookings, and sends each follower its entries every second tick.
When the standbys are on the other tick, the last entries reach only them. The first two followers then cannot win, and
each wastes a 50 ms turn. The leader now sends its entries to all followers before it announces the suspension.

Milliseconds until a successor serves, simulated, as median / p99 / maximum:

| replicas | seeds | before | after |
|---|---|---|---|
| 3 | 666 | 338 / 412 / 426 | 338 / 354 / 356 |
| 5 | 334 | 339 / 462 / 477 | 339 / 354 / 355 |

The figures for a kill and a pause, and the terms after 200, 250 and 400 ms of latency, are the same on those seeds.

Seed 149 fails the same test class in the other direction: 400 ms on every link causes no election, and the test expects
exactly one. A follower was syncing when the latency began, so its response left just afterwards and arrived at 400 ms,
during the suspension. The leader resumed, which is the purpose of the suspension. This happens for 7 of 1,000 seeds. The
system is right and the exact term is too specific, but it holds for the 12 default seeds, and accepting either term
would check less. The assertion is unchanged, so a run with `-Dmarisol.seedCount` above 149 reports that seed.

## No election from uniform latency

The suspension above ended at 250 ms of latency, because a suspended leader fell silent. It now keeps sending, and says
in each request whether it has a quorum. The pre-vote does the rest: it takes a round trip, so under any uniform latency
the leader has its quorum back first. The test now requires term 1 at 100 to 1,000 ms, and passes 1,000 seeds.

The first version made a follower campaign at the first request without a quorum. Counting such requests as silence is
simpler, and spares a follower that has stalled itself. Milliseconds until a successor serves, simulated, 300 seeds, as
median / maximum:

| fault | before | after | with `failover` and a rider timeout of 100 ms |
|---|---|---|---|
| kill | 4 / 5 | 4 / 14 | 4 / 24 |
| pause or partition | 212 / 229 | 211 / 228 | 61 / 87 |
| leader cannot receive | 339 / 355 | 288 / 379 | 82 / 115 |

The tick was not shortened for the default timeout. A paused leader already loses no request there, and a shorter
timeout would turn a 100 ms stall into an election.

## An entry between the pre-vote and the vote

A seed pinned the case in which the standbys hold the longest logs when a leader can no longer receive. The rewrite above
changed every trace, so the seed went on passing and tested nothing. Its replacement starts the partition at each
millisecond of the heartbeat interval, with a booking every 5 ms. It fails before b408c07, passes at that commit, and
failed again on the rewrite. A leader without a quorum keeps appending, and an entry that arrived while the candidate
synced its term made the voters refuse it.

A replica that has just granted a pre-vote now ignores such a leader's entries for up to two ticks. It still responds, so
a leader on slow links regains its quorum. Simulated, five replicas, 100 partitions:

| | wasted terms | slowest successor |
|---|---|---|
| before | 21 | 401 ms |
| after | 0 | 330 ms |

Ignoring them for as long as a replica has no leader was not built: it would cost slow links a round trip. With 150 to
400 ms on every store link, at scale 0.1, seven of eight runs lose the same as before, and one loses 13 bookings, not 12.

The two seeds for a complete log in an earlier term also passed with their fix removed. An explicit schedule, which does not,
replaces them.

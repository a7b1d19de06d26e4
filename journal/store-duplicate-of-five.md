# A replaced machine completed a majority of five

Found by the `DUPLICATE` schedule: seeds 12101336 and 12101635 with five replicas failed with "a leader lacks a committed entry".

**Cause.** A new machine's gate needs three of the four other replicas, so the leader may be the one that never hears of it. That leader, the
old machine and one witness were a majority, because acceptance was checked only between the leader and each follower. The witness accepted the new
machine, but nothing asked it. The new machine and the two other witnesses were a second majority. One duplicated member is enough, although both
seeds had two. With three replicas a majority is a pair, so that check was complete.

**Fix.** All replicas of a majority must accept each other. Each response, probe reply and ReadIndex message carries the incarnations that its sender accepts.
`Quorum` applies the rule to votes, reads and the witnesses of a gate. MicroRaft commits with any followers, so an acknowledgement discards those of
the followers that disagree with its sender. The leader then probes both, which ends the disagreement.

| option | result |
|---|---|
| Pass on only the superseded incarnations | Rejected from the second seed's trace, in which the witness had never accepted the old machine |
| Every gate waits for all four others | Rejected on paper. With one replica down, each restart would take another away |
| Count only responses whose vector equals the leader's | Rejected on paper. Each restart would stop commits until all followers had accepted it |

**Tests.** Both tests of `DuplicateOfFiveTest` fail without the fix: one seat is sold on both sides, and a read is confirmed. `CutLinkOfFiveTest` fails if votes ignore the rule.
The rule for gates has only `HistoryComparisonTest`. The Spin model has one process per member, so it does not cover this.

A first denser schedule moved members between the sides of a partition, and found nothing in 300 seeds: a replica that changes sides has no leader, so it probes.
`SPLIT_ADDRESS` lets the senders reach different machines first, and then partitions. Without the fix it fails 2 of the first 300 seeds.

`PlantedBugsTest.commitWithAcknowledgementOfWipedReplica` now removes this rule too, since it also stops that schedule. It also runs without this rule alone, which fails if `RestartDetector` is broken.

**Cost.** Each of those messages has 17 or 18 more bytes with three replicas, and 33 or 34 with five. With two of five down, a shard does not serve while one follower
has yet to accept the other's restart.

**More than 8 restarts.** A probe reply names only 8 predecessors. A replica that has missed more refuses the member, which passes its gate again. No safety rule depends on that list being complete.
`StoreRecoveryTest.resumedReplicaOfFiveAcceptsMemberThatRestartedTwelveTimes` shows that the two then form a majority with the leader.

## Two outages that the rule caused

Found by a model tester, on real processes. Both begin when one follower restarts while its link to another is cut, so that the other never accepts it.

**A leader that reached only those two blocked the election.** Its quorum check counted responses that its commits could not, so it was never suspended. The check now uses `Quorum` too.
`CutLinkOfFiveTest.replacesLeaderThatReachesOnlyThoseTwo` fails without that.

**A fourth replica stopped and the fifth restarted.** Its gate found no three witnesses that accept each other. Probes now relay each member's `GateOpening`, and the receiver applies the rule
for that member's own reply: the gate knew of the receiver's process, and of its accepted incarnation as superseded. `servesAfterFourthReplicaStopsAndFifthRestarts` fails without that.
Both of the tester's scripts now book every request on real processes. A probe among five grows by up to about 500 bytes.

Taking an incarnation over from any peer that has superseded one's own choice was rejected on paper. Let the leader accept machine Z in its gate and then X, while two others accept X and then Z,
and the last replica only Z. If that one took X over from the leader, the three would be a majority beside Z's.

## An opening that names no accepted predecessor

Found by a model tester, on real processes. The outage remained if the opening's predecessors lacked the incarnation that the cut-off follower accepts:

- It had missed over 8 restarts. A full disk of 12 s is enough, since a replica that cannot write restarts every second. When the link returned, the refused replica entered its gate too, so only the killed replica's return ended the outage.
- It alone had seen the previous restart.

No booking was lost. A longer list would only move the first bound.

**Fix.** The follower then probes the three others, and accepts the opening once two of them reply that they accept it, if [the member's address is unreachable](store-stale-route-of-five.md). `UnconfirmedOpening` has the safety argument, which also uncovered [a double sale](store-concurrent-gates-of-five.md).
The tester's two scripts now book 45 of 45 and 46 of 46 requests on real processes.

**Tests.** Three tests of `CutLinkOfFiveTest` (`servesAfterThatIf...`) fail without the fix. `threeReplicasServeOnceLinksReturn` again requires service after only the links have returned, which had been dropped when openings were first relayed.
The tests of the vote rule and of the quorum check now keep two followers in disagreement by leaving one a single peer, and each still fails without its rule.
`MembershipTest` fails if one confirmation suffices, or if a relayed opening skips the check of its predecessors or `hasOpenedAfterThisProcess`.

**Cost.** Until it has two confirmations, the follower probes all others every 25 ms.

**Open.** If the follower reaches only one of the three others from then on, it gets one confirmation. Its link's return then sends the refused replica to its gate, so the shard waits for a fourth replica
(`threeReplicasServeOnceLinksReturnIfFirstReachedOnlyOne`, expected to fail). One confirmation cannot suffice: that peer may be the one that missed a later gate, of which the follower was a witness, and they would form a majority with the replaced machine.
The outage [needs no cut link](store-resumed-replica-of-five.md).

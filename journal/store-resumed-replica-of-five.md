# A resumed replica of five stops a serving shard

Found by a model tester, on real processes. It is open. No booking is lost.

Replica A is paused while B has a full disk for 16 s, and so begins over 8 incarnations. D is killed. When A resumes, every booking gets 503 until D returns, although four replicas run and no link is cut, if either:

1. C's disk was full as well. The leader, B and C were serving until A resumed.
2. C restarted after the kill, and waits in its gate for a third witness.

**Cause.** A probe reply names 8 predecessors, so B's does not name the incarnation that A accepts. A cannot tell B from a replaced machine, and sends it `Superseded`. B leaves Raft, and its new gate needs three
recovered witnesses or all four others. Only the leader and A are left.

**Attempt.** A withheld `Superseded` from a replica past its gate, unless two accepted and recovered replicas, or all four others, had answered in the last 200 ms. That is safe, since the message may be lost anyway. In simulation:

| case | without | with |
|---|---|---|
| 1 | 0 of 40 bookings | 40 of 40 |
| 2 | no leader in 10 s | no leader in 10 s |
| A refuses only B, and cannot reach C and D, which stop 4 s later | serves | no leader in 10 s |

It was not kept, because it trades one outage for another: A cannot tell whether a replica that it does not reach could be B's witness. Withholding only while a replica's connections are refused would narrow the trade,
but helps neither with a silent host nor in case 2. That was not tried.

Case 2 needs A to accept B on the leader's word alone, and [one confirmation cannot suffice](store-duplicate-of-five.md#an-opening-that-names-no-accepted-predecessor). A longer list of predecessors would only move the bound.

**Tests.** The two `servesAfterReplicaResumes...` tests of `CutLinkOfFiveTest` are expected to fail. `servesAfterTwoReplicasStopThatResumedOneCouldNotReach` is the table's last row.

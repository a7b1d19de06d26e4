# The start-up gate

The "generation" of this entry is now the restart token of `RestartDetector`.

## Problem

Raft assumes that a disk keeps what was synced. A replica with an old or empty disk can vote for a log that lacks
committed bookings. `PlantedBugsTest.voteFromEmptyReplica` shows the loss.

## Three replicas

The starting design asks both peers for their term and log position, and votes only for a log at least that far. It
also raised the term when the leader's match index was too high, to force an election. Here the follower's rejection
carries its commit index and the leader resumes from there, so a wipe causes no election. The same change replaces
MicroRaft's backtracking of one entry per round trip.

## Five replicas: three of four replies are not enough

The starting design waited for any three of four peers. Two schedules break that, both found by reasoning and not by a
test run:

1. Two replicas are wiped together and the third holder of an entry is away. Each counts the other's empty reply.
   Fix: without all four replies, only peers that have passed their own gate and caught up count.
2. The absent peer is a paused leader or a candidate that holds an acknowledgement or a vote from before the wipe. It
   can still use that to complete a majority which the three replies know nothing about. Fix: move the three peers two
   terms ahead first. Two is enough because every candidacy needs a pre-vote from a majority in the term before.

Requiring a reply from the current leader, as Viewstamped Replication does, would cover a leader but not a candidate.
Tracking every replica's incarnation in every message would avoid the election, but costs much more code for a case that
needs two faults.

## Deadlocks found by random faults

Runs of 80 overlapping faults on one shard never lost a booking, but some never elected a leader again.

| failing seeds | cause | fix |
|---|---|---|
| 11 of 3,000 (3 replicas), 4 of 3,000 (5) | Two gates required an uncommitted entry, whose only holder was then wiped | Keep probing while there is no leader, and accept a lower result |
| 2 of 4,000 (5) after that | The only complete log was two terms behind, and MicroRaft ignores the term of a refused pre-vote | Adopt that term |

A reply reports the replica's own log and not the position that it still requires. Passing requirements on would keep a
lost, uncommitted entry required forever.

## A false alarm

One seed read a booking that a power loss then erased. The simulation runs a whole task at once and charges its sync
afterward, so the query loop saw the ledger from the end of the sync. A real thread cannot do that. The commit is now a
task of its own, which is correct on both.

## Two ways to lose a booking

An outside audit broke the gate twice. A dead process's pre-vote was granted to its successor, which then led without
having caught up: MicroRaft kept a pre-candidate state that the store believed it had dropped. And with five replicas, a
leader committed with the acknowledgement of a replica that had been wiped since, while that replica's gate combined
replies from before and after the commit. Both are one kind: a message or a promise outlives its process.

| option | result |
|---|---|
| Check `isRecovered` on the pre-vote grant | Closes the first. 13 of 2,000 five-replica seeds still fail |
| Require all replies from one probe round | Rejected on paper. A round is not an instant: a delayed probe sees the same two moments |
| Keep the term fence of the section above | Rejected on paper. A gate that dies after fencing one member leaves that member's term too far ahead for the next fence |
| Crash vectors with ordered incarnations | Rejected on paper. The order must survive a restart of the whole shard |
| **One generation number per response** | Chosen. It needs no order and no disk, and a start with three of five no longer costs an election |

A member changes its generation when it starts or is first probed. Whoever sees a change discards the votes and
acknowledgements that it holds, and asks again. The gate's all-members path also collects twice. That is needed by itself
only with three restarts, which the Spin model showed after a first guess of two.

### What the store drives from outside

| MicroRaft state | hole | now |
|---|---|---|
| Pre-candidate state | Set at start, and counted any grant | Never used. Pre-votes are calls, counted in `Elections` |
| Candidate state | Kept the vote of a wiped voter, and counted a reply to a dead process | Counted in `Elections`, within one epoch |
| Stored vote | Granted again to the same candidate with no log check, although it may have restarted with less | The log is checked every time |
| Match index | Kept the acknowledgement of a wiped follower | Lowered to the commit index in each epoch |
| Next index, request backoff, snapshot progress | Could follow a response to an earlier process | Responses return on their request's connection |
| Query state | Sequence numbers restart with the process | Never used. `ReadIndexRounds` ties each response to its request |
| Term | Raised by the fence | Raised only by Raft's own rules |
| Flushed index, known leader, failed futures | None found | Unchanged |

### Finding them by simulation

The old schedule needed thousands of seeds for the first bug. Seeds of 2,000 that fail on the old code:

| schedule | 3 replicas | 5 replicas |
|---|---|---|
| Links held or dropped independently, random restarts (400 seeds) | 0 | 0 |
| Bursts that begin with a bare majority, and hold the victim's last messages | 4 | 5 |
| The same, with steps that end when a gate opens, and candidates checked too | 188 | 21 |

"No unrecovered leader" alone could not fail: a new leader's first entry makes its log look recovered. One of the 188
(seed 683) broke another invariant and was not traced. The schedule then counted a disk as repaired while its last sync
could still be undone; it now waits for the replica's own report.

Spin searches every state for these replicas / terms / restarts: 3/2/2 (1.3 million states), 3/3/1 (1.0 million), 5/1/1
(62,000) and 5/1/2 (10.5 million). It fails at 3/2/1 if an unrecovered replica may campaign, at 5/1/1 if promises are
kept, and at 5/1/3 if rounds are mixed. 5/2/0 holds (138,000), and so does 3/2/2 with an
[exclusion](store-stopped-replica.md) (13.2 million). Five replicas with an election and a restart did not finish in 17 minutes, so only the simulation covers that.

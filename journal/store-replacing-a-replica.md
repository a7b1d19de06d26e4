# A shard replaces the machine of a replica

## Problem

A replica whose machine is gone stayed missing until an operator gave a new machine the same address. Meanwhile a restart of one more
replica could stop the shard. A zone that is lost for good left every shard one fault away from an outage.

## Options

All were weighed on paper, against the store's tests, which fix what the [start-up gate](store-start-up-gate.md) must survive.

| option | result |
|---|---|
| Raft's own changes through MicroRaft: add a learner, promote it, remove the old member | Rejected. Groups of 4 and 6 appear, and the gate's rules for three and for five replicas would each need a version for them. An old disk holds an old member list, so the gate would first have to find the current one. `Elections`, `Followers` and `TermConfirmation` count majorities themselves, so MicroRaft would supply only the entry |
| Make every start a membership change, and delete incarnations | Rejected. It is the only option that shrinks the gate, but a change needs a serving majority. A whole shard must restart together, and one of three must restart with an empty disk while another is killed. Both would keep the gate as a second mechanism |
| Give the new machine the old address in the runners' tables, and let incarnations handle it | Rejected. Nothing is on disk, so a retired machine counts again once a stale table leads to it. The new disk counts as damaged during the whole copy, and two runners can each pick a machine |
| **A fixed number of members, each with a generation that the log raises** | Chosen |

**MicroRaft stays.** It still provides log matching, the commit rule and the snapshot schedule, and the change adds no override: a replacement is an ordinary
entry. Writing those three ourselves would delete the adapters (`RaftNodeFactory`, `RaftMessageFormat`, part of `RaftStoreAdapter`), but no line of the gate.

## Design

1. The new machine is a *learner* outside Raft. It pulls the committed bookings from a follower, so nobody needs its address, and a learner that dies costs nothing.
2. Once it has caught up, the leader appends one entry: member *r* now has generation *g*. The old machine drops any request with that entry, and a candidate that holds it ignores the old machine's vote.
   So a majority of the other members commits it.
3. The learner hears of the commit, and passes the ordinary gate. Its witnesses save the generations, and refuse every incarnation of an earlier one.

An incarnation's id contains its generation. So one comparison in `Membership.isSuperseded` covers votes, appends, reads, relayed openings and views, and no hot message grew.
Addresses stay outside the protocol. The model lets any machine call any other.

The cost: from the entry until the new gate opens, the shard has one member less. That changes nothing if the old machine is dead, and is a short window when a running one is moved.

## What the model found

`replacement.pml` was written before the code.

- **A new machine must know every earlier replacement.** The first design taught it only its own generation. A leader that lost its disk then took a long-retired machine and an empty new one as its two
  witnesses, and a committed entry was lost. Generations now travel only as whole vectors (`LEARN_ONE_GENERATION`).
- **A witness in its own gate must save the generation.** A gate writes nothing, so such a witness forgot the new machine at its next restart. Once the leader had lost its disk, the two formed a shard with the old machine.
  That takes three restarts, and the first bounds had two: a deeper search found it after the code was written. Such a replica now rewrites its log first, but only if that holds the entry, so a foreign directory stays unchanged (`SKIP_SAVE_IN_GATE`).
  Having the new machine wait until its witnesses have opened their gates needs no write, but two new machines can then wait for each other.
- The rule on votes looked optional, since no entry is lost without it. But a term gets two leaders once the first has lost its disk (`COUNT_RETIRING_VOTE`), and the gate takes two ids for one term as a foreign directory.
- Two false alarms were the model's own. `hidden` variables are not restored when Spin backtracks, which let it damage two disks of three. And an acknowledgement outlived its process, which `RestartDetector` prevents.

Five replicas with an election and a restart did not finish in 100 s. Using the second of two interchangeable machines only together with the first cut that to 265,000 states.
A gate, an election and a commit are single steps here. `recovery.pml` checks their separate messages, but without replacements, so only the simulation covers both together.

## Wrong guesses

| guess | what happened |
|---|---|
| Two entries, one to retire and one to admit | On paper, a restart of the whole shard between them has no leader to admit the new machine, and no old machine for the gates |
| The learner asks the leader to admit it | 37 of the first 100 random seeds hung. A learner has its member's node index, so it has no address for a leader that it is to replace. Its source now passes the request on |
| A retired machine stops by itself | On paper, the only replica that knows of the commit can tell the old machine, and lose its disk before the learner hears. The gates then need the old machine. It now only reports its retirement, and the runner ends it |
| Believe the generations in every probe | A foreign directory would retire the shard's members. They count only from a replica that has passed its gate, or from the new generation itself |

## What it does not simplify

The gate lost no special case, and gained one rule: it waits if a witness in its own gate knows a later generation. Its bulk is the acceptance of two machines at *one* address without a disk,
which [replacing a machine by hand](store-duplicate-replica.md) still needs.

A silent replica of three and a restart of another still stop the shard, now only if the restart comes before the repair. No protocol without clocks avoids that. The third replica cannot tell that restart from one
with an old disk, after the other two have committed while it was cut off.

## What the random faults found

`REPLACEMENT` replaces random members amid the other schedules' faults, with learners that crash and retired machines that run on.

**A crash of the leader**, in 3 of the first 2,600 seeds. MicroRaft keeps the last tenth of an interval before each snapshot in memory, and assumes that it has those entries. A learner's snapshot
is at any index, so in one case of ten it lies inside that tenth. As a leader, the replica then read a missing entry for a follower that lagged. A restored backup has such a snapshot too.
Aligning the learner's snapshot would have left that case, so `Followers` now sends the snapshot to a follower that needs such an entry.

**A shard that never started again**, in 1 of 5,600 seeds. A replica whose disk was full told the learner of a commit that it had not saved, and restarted. The new machine then got an old disk, and waited to be told again.
A replica now tells only what it has saved. The runner also gives each process the generations that it has seen admitted, which a shard needs anyway when all its disks are restored to before a repair.

**Another**, in 1 of 2,000 later seeds. A running replica was being moved when the leader restarted and the third replica lost its `raft.log`. A replica whose ledger is ahead of its log waits until a witness has applied as much, and the
leader could commit nothing without it. While a replacement is uncommitted, a witness now also reports the hash that its unapplied entries would give.

**Each rule was removed in turn**, to see which check notices.

| without | `ReplacementTest` | random seeds with 3 replicas |
|---|---|---|
| The old machine drops the entry | Fails | 2 of 150 fail |
| Its vote is ignored | Fails | 0 of 150 |
| It is refused | Fails | 0 of 150, and 6 of 60 once the schedule also checked that no retired machine passes its gate |
| Generations are saved | Fails | Several fail |
| The gate waits for a witness's later generation | Fails | 0 of 150 |
| A foreign directory's generations are ignored, the copy is paced, or admission needs a majority without the old machine | Each fails | Not run |

The first pacing test could not fail, because the test transport throttled only requests and the copy travels in replies.

## Checks

After the last of these fixes, none of 6,600 new seeds with three replicas and 4,400 with five failed. That was before the changes to the learner's wait and to [slow syncs](store-slow-syncs-out-of-phase.md).

A model tester that wrote none of this code later added three schedules: `FOREIGN_REPLACEMENT`, `DUPLICATE_REPLACEMENT` with two machines of one generation, and `BUSY`, whose leader commits in batches.
Their first failures were all the tests' own: a copy taken during a replacement cannot start, and a superseded twin is no voter. `REPLACEMENT` failed in 2 of at most 4,000 new seeds.

- **A shard that never started again.** Two learners of one member were committed in turn. The leader told the first that it was overtaken, and then lost its disk. The third replica knew only of the first, which had retired.
  A learner now retires only once a majority has told it.
- **A recovery that took just over 10 s**, while the shard needed a learner that the schedule kept cutting off. Each lost request costs a learner 2 s. That is not changed.

After the fix, none of 20,000 new seeds failed: 2,500 of each of the four schedules with three replicas, and with five.

The tester also looked for cases of the gate to delete, and found none. One machine repairs nothing by default, so it needs the exclusion. A shard without a leader cannot be repaired, so it needs
a new machine under an old name, and with that the rules for duplicates.

`check` makes 28 searches in 60 s on three cores. All 14 searches of `check deep` hold too, with up to 13.2 million states. Among them:

| replicas | spares | terms | restarts | also | million states |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 3 | | 5.1 |
| 3 | 2 | 2 | 2 | A duplicate | 3.2 |
| 3 | 1 | 2 | 3 | An exclusion | 2.0 |
| 5 | 1 | 1 | 4 | | 0.6 |

## The time of a rebuild

A replica with 5 million bookings took 17 to 23 s to rebuild, in three runs on four cores at 1,000 requests/s.

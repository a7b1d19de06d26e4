# Foreign and forked data directories

## Problem

With one follower on its namesake's directory from another chain, a seat was sold twice and an acknowledged booking
vanished. Raft and the start-up gate take an equal term and index for equal content, which holds only within one history.

## Options

| option | result |
|---|---|
| A cluster id that `up` writes | Rejected on paper. It needs a coordinator on several machines, and a copy has the same id |
| A hash of the previous entry in every entry | Rejected on paper. Snapshots drop the entries, version 1 snapshots have no hash to start from, and each replica's is at another index |
| A check in every append and vote | Rejected on paper. It is not enough: a voter that holds an acknowledged entry without knowing of its commit votes for a fork with a later term |
| The inode or path of the directory | Rejected on paper. A restored backup and a fork look the same, and a cloned machine changes neither |
| **A random id per term, a hash chain over the ledger, and a recorded commit index, all compared in the gate** | Chosen. Appends and votes are unchanged |

A copy always starts a new term, and one process writes all of a term. So the id and an index fix the whole prefix, at 8
bytes per election. The ledger's chain can be computed from version 1 files, and covers a ledger without its log.

Divergence alone proves nothing, since Raft logs diverge all the time. A contradiction needs a commit. Two sources of that
knowledge cost nothing: a leader appends a second entry only once its first is committed, also in 0.1.0, and the commit index
rides on the next sync. An idle replica syncs it after four ticks, unless its disk is slow. Only a commit in the entry's own
term is recorded: a stale log with a later term may legitimately lack an entry that a still later leader committed.

## Schedules that shaped the gate

| schedule | rule |
|---|---|
| A fork only extends an idle running shard, passes the gate, and wins an election after the shard has moved on | A recovered majority holds every commit, so a commit that it lacks is foreign |
| The fork was stopped just after its election, so it has no commit but a later term | With a recovered majority, the starting replica drops the terms that none of them has |
| The same extension while another replica restarts, which is also what one old disk and one lagging replica look like | It must be adopted. Running members that do not know its term pass their own gate again first |
| One foreign disk, one right disk, and one that lags or is empty | Nothing decides. The shard waits |
| Two followers are swapped while the leader runs | A recovered replica is never outvoted |
| A majority holds a booking whose commit nobody recorded, and a fork has a later term | The shard waits. Outvoting the fork would be wrong in one legitimate schedule, with a wipe, a delayed append and an old backup |

One state stays ambiguous: a fork with a later term, one replica with a booking whose commit it never saw, and one that
lags. A stale leader, an old backup and the real leader leave the same three disks. Waiting there would stop a shard
after the loss of a single disk, so the later term wins, and `docs/store.md` lists the case.

## Tests

With the comparison removed, 256 of 300 `FOREIGN` seeds fail with three replicas, and 294 with five. The random schedule
does not find the removal of two narrower rules in 300 seeds of each size: that a later term must hold every recorded commit, and
that unknown terms are dropped. Each has a directed test that fails without it.

# A backup of a running chain

**Problem.** The only backup was a copy of the files. A model tester copied every `bookings.log`, and every `raft.log` 8,700 bookings later. Restored as documented,
the copy had lost 300 of 300 bookings from before it began. The ledger was saved every 512 bookings, so they were only in the log, and a snapshot had since removed them from there.

There are two fixes: a command, and a change that makes plain copies safe too.

## `marisol backup`

| option | result |
|---|---|
| Open `raft.log` first and `bookings.log` second, or link both | Rejected on paper. The pair is consistent, but nothing shows that this replica is not lagging or deposed, and it must be done on every host |
| Pass the bookings through the runners | Rejected on paper. They would share the pipes and JSON links that carry the samples |
| Stream everything from the leader in one linearizable read | Rejected on paper. It loads the busiest replica, and a failover would restart the copy |
| **One linearizable poll for the length, then pages from any replica** | Chosen |

A ledger only grows, and every replica holds a prefix of it. So only its length needs the leader, and the change feed's poll already gives that, with a hash of the sold seats.
Each page carries the hash chain up to its end. The command is a client of the inner port, so it reaches the replicas of any host, and asks the runner for their addresses again after a failure.

The backup holds one ledger per shard and no Raft state. It is a third of the size of three replicas, and restores to any host list. The restore starts a new history with a new shard id,
so a leftover directory of the original is refused instead of being merged. The backup's directory is created first and its manifest last. A temporary directory with a final rename
was the first idea, but `up --output` on the missing destination would then start an empty chain without a word.

**Measured** on 3 cores that ran the chain, the load and the command: one shard of three replicas with 2.0 million bookings (116 MB), at 2,000 requests/s, of which 10% were bookings.
Three backups alternated with 5 s without one.

| period | seconds | requests lost | p99 in ms |
|---|---|---|---|
| Without a backup | 5, 5, 5 | 0, 0, 0 | 23, 52, 21 |
| During a backup | 9.9, 7.7, 7.6 | 0, 0, 0 | 24, 22, 21 |

In another run the leader and one follower were killed a sixth of the way through. The backup finished from the last replica, and the restored chain had all of the last 3,000 earlier bookings.
`up` refused a backup that had got SIGKILL at the same point. Neither was measured near the chain's capacity.

## Plain copies

| option | result |
|---|---|
| Keep earlier entries in `raft.log` | Rejected. It only lengthens the time that a copy may take |
| Save the ledger on every tick | Rejected on paper. A copy that begins right after an acknowledgement still misses it |
| Sync the ledger before each acknowledgement | Rejected on paper. It doubles the syncs of a booking |
| Write it before the acknowledgement, without a sync | A copy sees the page cache, so it has the booking. But under load a ledger that is copied after its log would nearly always be ahead of it, which needs the operator |
| **The same, and a separator record that marks the unsynced bookings** | Chosen. A start ignores them if the log is intact and matches, so those cases behave as before |

The tester's case now loses 0 of 300. The write raises the CPU time of applying and saving a booking from 1.2–1.4 µs to 4.4–5.1 µs on each replica, in three alternating runs of 100,000.
That is under 1% of a core at 2,500 bookings/s. A failed write fails no booking: the next save reports it and rewrites the file's tail.

A first version put a separator after every save. Three tests of damaged files failed, in part because a flipped byte in a final separator loses nothing and so was no longer reported.
A file now has separators only from its first unsynced booking on.

**What stays open.** If the two files of a copy do not match, the operator must still accept that, because they equal those of a replica whose ledger has lost its end.
If the leader's own pair matches and only its followers' do not, their ledgers can lack what the leader had committed but not yet told them.

**Tests.** `BackupTest` (a deposed leader, a lagging replica, a failure at a random instant), `PlainCopyTest` (random steps between the copies of the two files), `BackupIT` (three hosts, one lost).

# High-water marks outside the data

**Problem.** Replicas compare their directories only with each other. So a majority from another chain was served, and an old directory of a single replica counted as a restored
backup. Both sold seats twice without a message. Several checks had been added for missing files, each with its own manual override, but none could see files that were merely old.

## What a mark holds

| option | result |
|---|---|
| A chain id that `up` draws and writes into each file | Rejected on paper. New hosts would need a coordinator, and files of earlier releases have no room for it |
| The log's position | Rejected on paper. A copy with every booking but an earlier term would be refused, although it has lost nothing |
| **The id of the shard's first term, the booking count and the ledger's hash** | Chosen. Raft already agrees on that id, and the hash covers directories of every release without a migration |

## Where it is checked

| option | result |
|---|---|
| In the runner, by reading the files before a start | Rejected on paper. It reads a ledger of up to 2 GiB twice, sees only one host's replicas, and misses a `restart` |
| In each replica as it loads | Rejected on paper. A follower may rightly be behind the mark, so it could only check the id |
| **In a replica that has just been elected** | Chosen. A leader has applied every committed booking, so one comparison covers old, empty, foreign and forked directories, for any replica count |

The price is that the wrong directories elect a leader, and so gain a term, before they are refused. The shard's own directory beside a foreign majority stays unchanged, but reports itself as the foreign one,
so `up` leaves that advice out.

## Several hosts

A host that returns from an image of its whole disk brings old marks too, so every host keeps the marks of all shards. The first design merged the stored marks of all hosts at all times.
One host with the file of a copy that had run by itself would then have raised everyone's mark past the real ledger, and stopped the shard at its next restart. Now a host takes stored marks only while it starts.
Afterwards it takes only what running replicas have reported.

## The explicit restore

An option of `up` would stay in a service file and disable the check for good. Deleting the file would not work with several hosts, which would send the marks again.
`marisol restore` is a separate command, and writes a time that voids earlier marks on every host. It also replaces the earlier override for a shard without files,
which was to delete `data-layout.json` and create a directory.

**What stays open.** Replicas report every 100 ms and the file is saved every 200 ms, so after a crash of `up` the mark is that much behind. Syncing it before each acknowledgement would close the gap,
at the cost of a second sync per booking. On SIGTERM, `up` ends its gateways and then asks each replica for its mark ([a fixed wait had no effect](outside-check-of-saved-bookings.md)). The checks for missing files remain, since a directory of an earlier release has no marks until its first start,
and they refuse before anything is written.

**Tests.** `HighWaterMarksIT`, `ChainMarksTest`.

# Slow syncs of a leader and its follower fell out of phase

## Problem

Once every simulation charged CPU, syncs of 400 ms on a whole shard lost up to 650 bookings, although a commit fits in the timeout. Release 0.4.0 loses as many if its scenario has a CPU limit,
so the write of `bookings.log` before each acknowledgement was not the cause. Without CPU time, nothing could happen between a batch and its sync.

## Causes

Each row adds one change. The figures are requests lost in seeds 1 to 12 of `StoreIncidentsTest.losesNothingWhileCommitsFitInTimeout`.

| change | why | sum | worst |
|---|---|---|---|
| None | | 1,823 | 594 |
| The leader holds all entries during its pause after a slow sync | A follower spent a whole sync on one leftover entry, and finished every later batch one sync after the leader | 1,270 | 554 |
| That pause starts again when the sync ends | A booking that arrived just before the sync had a timer that expired during it. Its batch left before the followers' responses were read | 219 | 79 |
| The estimator subtracts the real wait for the first slow sync | It had expected that sync to be short, and counted it as part of each commit | 92 | 49 |

## What failed

| attempt | sum |
|---|---|
| Sync in a task and not a timer, so that output is written first. Output was not what waited | 2,716 |
| Let the follower wait for the batch. A heartbeat ended its wait, and the standby did not know of the slow disk | 1,509 |

## Open

11 of 24 seeds lose nothing, and the others up to 49 requests. In those that were traced, most were shed after a predicted wait of about 135 ms for a worker, at a store that also serves a hedge of every booking.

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

## New arrivals broke it again

With other draws, seed 1 lost 549 requests, and only 10 of 24 seeds lost nothing. A trace of every sync and refusal showed four causes.

| change | why | seeds of 24 without loss | worst |
|---|---|--:|--:|
| None | | 10 | 549 |
| These three together: | | 17 | 27 |
| After its first slow sync, a follower waits up to 50 ms for the next batch | The fault reached it one entry before the leader, and it stayed one sync behind. Waiting after every sync makes its cycle longer than the leader's. Only new entries end the wait, which was the flaw of the earlier attempt | | |
| With slow syncs, the last commit of a batch predicts the next, and not the longest | One entry that missed a follower's sync took 830 ms, and a whole cycle was shed for it | | |
| The wait for a worker counts whole syncs | The phase is known while syncs follow each other. The worst phase was assumed | | |
| With `coalescing`, an attempt joins the pending commit of its request | Each booking came three times, which filled the workers: 250 entries per sync | 24, and 60 of 60 | 0 |

Here an attempt joined only a commit of its own request id. It was [later extended](hedged-bookings.md) to every repeat of a booking that has a worker.

The same draws showed that a partition of the whole shard broke `shed_latency` in 22 of 24 seeds. When the leader stepped down, its callers held their calls until their next search, which had backed off to over 100 ms.
A step-down now restarts the search, and 24 of 24 pass.

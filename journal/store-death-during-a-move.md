# A death during a move

## Problem

A shard of three has the leader L and the follower F, and moves its third replica from the old machine O to the new one N. From the [entry](store-replacing-a-replica.md) until N had passed its gate, it needed both L and F.
If F died, it stopped until F returned. The part before the commit was a known issue. A model tester showed the part after it on real processes, in 4 of 4 runs: N's address took up to 0.3 s to reach the others.

## Before the commit

O never stores the entry, so L could commit nothing more.

| option | result |
|---|---|
| A second entry that cancels the first, and lets O store both | Rejected on paper. A follower's commit index can fall between the two |
| **L leaves its term, and drops its log from the entry on** | Chosen |

Only L can commit that entry in its term, and it has not. F may still hold it, but as a later leader needs new acknowledgements. L withdraws once F has been silent for 325 ms, or its connection has closed.

## After the commit

| option | result |
|---|---|
| Spread the address sooner, and probe faster | It only shortens the window. Hosts now take the address from their own replica, which was needed anyway |
| O hands its state to N | Rejected on paper. O would have to refuse durably, and may restart on an old disk |
| F treats the entry as committed when it stores it | Rejected on paper. A stale second machine of F would tell N of a commit that never happens |
| Any replica that has excluded O witnesses N alone | Rejected on paper. L and F could each admit one of two processes of that generation |
| **L alone witnesses the process that it admitted, once F has saved the generation** | Chosen, as `Succession` |

The rule went into `replacement.pml` before the code. The first draft on paper lacked three of its conditions, and the model fails without each:

| without | schedule |
|---|---|
| F's confirmation | A second machine of L passes its gate with F and O |
| The learner's own incarnation id | N witnesses a second machine of L, restarts, and then joins the first |
| "No other incarnation came before" | A second machine of N keeps a majority with F |
| L confirms no exclusion meanwhile | F alone admits a second machine of L |

## What stays open

If F dies after its acknowledgement and before its confirmation, which is one round trip and one sync, the shard still waits for it. L cannot tell that F from one that is cut off and has helped O to admit a second machine of L.
A further message only moves that instant. `ReplacementTest` has the case as an expected failure.

## A full disk

A replica that could not write began a new incarnation every second, and the others list only eight. So 8 s of a full disk could stop a shard of five. It now keeps its incarnation while its files stay the same:
it has then answered only from its gate, and promised nothing.

## Checks

The model holds with both rules in the searches of `check`, of up to 1.6 million states, and fails with each of five planted bugs. The schedules in the table are those found on paper.
With two spares, a restart and an exclusion it holds in 6.5 million states. Two searches with two restarts did not finish in the minutes that they got on busy cores.
None of 800 new seeds failed in `REPLACEMENT`, nor in `DUPLICATE_REPLACEMENT`, nor of 100 with five replicas. The tester's script kept its leader in 5 of 5 runs.

**Cost.** A withdrawn move costs an election. For up to 2 s after a move, F cannot exclude a new machine that never appears.

**Tests.** `ReplacementTest`, `CutLinkOfFiveTest.servesAfterReplicaResumesThatMissedFullDisksOfTwoOthers`.

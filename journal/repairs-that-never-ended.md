# Repairs that were blocked, early or lost

Model testers found each of these on real processes.

| bug | cause | fix |
|---|---|---|
| A replica that died during another's move was never rebuilt | The learner needed the dead replica, whose repair needed the learner's host | The learner gives way if its host has the only room |
| A paused learner blocked the repair, although another host had room | Only an exit or a conflict counted as a failure | A learner that copies nothing for 15 s is ended, like one that crashed |
| Two `retire` commands exited 0 with room for one | Each planned only its own host's replicas | It counts all retired replicas of a shard, and `status` names one without room |
| `retire` of a dead host moved nothing until `store.repair_delay` had passed | Only healthy shards were evacuated | A silent replica on a retired host is due at once |
| A restart of 4 s counted as a silence of 25 s | A pre-vote of long before had no response, and a follower sends nothing else | Only a leader's request begins a silence. A former leader probes for its end, and a pause of its own does not count |
| A `restart` at the end of a repair started a second process on the new directory | The machine was compared when the start was queued, not when it ran | A repair drops the queued operations |

A stalled learner is started again with the same generation, since the shard may have admitted it. It is dropped only if the leader then hears from every member, which rules that out.
The timeout doubles each time, because loading a large directory looks like a stall. It runs only while the shard could admit the learner.

Counting silence only while a replica leads was rejected on paper: a former leader would keep up to a whole delay from an outage that had long ended.

**A wrong guess.** With the learner giving way, the first script still failed in 2 of 2 runs. The leader had proposed the move just before the other follower died, and so [could commit nothing](store-death-during-a-move.md).

**Tests.** `RepairCoordinatorTest`, `ReplacementTest.silenceThatEndedUnderAnotherLeaderDoesNotCount`, `NodeFaultStateTest`.

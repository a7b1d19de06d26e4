# Starting hosts miscounted a restore, or waited without a reason

Model testers found the first four on real processes. The last came from reading.

| bug | cause | fix |
|---|---|---|
| One host on a restored copy beat two real hosts of a chain that had itself been restored. 100 of 200 bookings were lost and sold again | Two empty hosts counted the hosts of both restores as one majority, and took whichever reported next | Each report lists the hosts that agree with its sender. Only that set is counted (`RestoreQuorum`) |
| A once-restored chain did not start with an empty replacement while its retired hosts were down | The replacement needed most of all hosts, and did not know the added ones | It now knows the added ones. It still waits for most hosts, and says so |
| With an old `data/` beside a later `repairs.json`, one host exited and the others waited in silence | Each host checked only its own directory. By reading, hosts that had taken over every replica could even serve an empty shard | A report lists the unused replicas, and every starting host applies the same check to them. A host that refuses answers for 3 s more |
| An empty replacement in a chain from a backup waited for 10 minutes | It had the default scenario, which was part of the token, so no connection could say why | The runners' token leaves out the scenario, and each request has its hash. A new host exits 2 if one that serves has another |
| A host on a copy's directory added the copy's hosts to the serving chain | A saved host and a joining one looked the same | A starting host names only those of its `--added-hosts`. It starts again without saved hosts that the serving chain lacks |

A host that still waits after 5 s prints why each other host does not count: no reply, other settings, another history, or a restore without a quorum.

| option | why not |
|---|---|
| Let all other hosts with a replica override a host that has marks, too | With `replicas: 1` that can be a single wrong directory. Otherwise two would win if the real hosts started a second later. Such a host waits for a majority, and says so |
| For an empty host, let all other hosts with a replica suffice | Built first. A model tester started two hosts on a restored copy and an empty one, a second before the two hosts to which the real chain had moved replicas. 100 of 200 bookings were lost. A copy knows only its own locations |
| For an empty host, let all hosts that are not retired suffice | Built next, in 6c228c63. A model tester retired two of five hosts, made a copy, undid the retirements and moved replicas there. The same start again lost 100 of 200 bookings. Nothing that a copy reports may shrink the quorum that decides whether it is a copy |
| Send the scenario to the replacement | It sizes its ports and nodes before it can call another host |
| Exit at any other scenario | Hosts can be restarted with a new scenario one by one, and the first would exit |

A directory without replicas' files also counts as empty after `marisol restore --shard`. Before, that advised command got a replacement refused as foreign, in a chain that had been restored earlier.

**Still open.** An empty host takes the shard ids of the first chain that it hears. Beside one foreign host it can thus make a tie, in which a real host exits. No data changes.

A host also exits for another's unused directory only if it has read that host's report in time. On two cores one did not, and waited for the others, which had exited. The test now starts those two hosts first.

A model tester also let a copy win that was made before two hosts were added. Two hosts on it and an empty one are all of the three that it lists, so they serve, and the two real hosts then drop their marks for that chain.
100 of 200 bookings were lost and sold again, as before these changes. No quorum of the copy's hosts can prevent that. What is left to try: a host with marks that the restored chain does not list exits, and gives nothing up. That was not attempted.

**Cost.** The refusal for an unused directory takes 3 s longer, and ends every host that starts with it. The messages between hosts have changed, so all must run one build.

**Tests.** `RestoreQuorumTest`, `ReportFilterTest`, `BackupIT.restoresOnSeveralHosts`, and in `OtherHistoriesIT`, `hostThatMissedARestoreMovesNoReplica`, `emptyReplacementWithARestoredShardJoinsAChainThatWasRestoredBefore` and `hostOfACopyOrOfAnotherChainChangesNoMembership`.

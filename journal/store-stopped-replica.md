# One killed replica and one restart stopped a shard

Found by `search`, and by a model tester on real processes. With one of three replicas killed, another restarted with its disk intact.
The shard stayed down until the first was replaced.

**Cause.** The [start-up gate](store-start-up-gate.md) trusts no disk, so it needed both other replicas. The killed one might have held
the only other copy of a commit.

**Fix.** Once both survivors find the third's connections refused, they supersede its incarnation. Every majority then includes both, so either
is a sufficient witness of the other's gate, as soon as it has reached the term and log position that the other reported afterward.
The third's next gate needs both, which ends the exclusion. A record in the log is not needed: each gate hears the witness, and so inherits the exclusion.

The first version took any two quick failures for refusals. A model tester showed that an unplugged host gives those too, once its ARP entry has expired, and that
the shard then stopped when the partition moved. The transport now reports a refusal as such (`unreachableReplicaIsNotExcluded`).

**What remains.**

| case | why the gate still waits |
|---|---|
| Both survivors restart together, or one within about 0.1 s of the kill | The disks equal those of a lagging replica and an old copy, while the stopped replica holds a commit |
| The third is silent, as on a host without power | It may only be cut off. Excluded, it would need both others for its gate, so a partition that moves from it to another replica would stop a shard that always had a majority |
| Five replicas, with two stopped | Not tried |

**Tests.** `StoppedReplicaTest`, in which the first two cases above are expected to fail, `BrokenPromisesTest.shardServesAfterOneReplicaIsKilledAndAnotherRestarts` and `UpCommandIT`. The Spin model lets any replica exclude
a running one at any time, and fails if the witness need not reach the reported position. It also failed at 3/2/2 while its gates did not collect their
acceptances twice, as those of the code do.

**Cost.** A few probes after each kill, and three bytes per probe reply. A replica that both others are refused by, as through a firewall, must pass its gate again.

**A flaky test.** `UpCommandIT` restarted a replica right after the kill, and failed when that was within the 0.1 s. Each survivor now logs the exclusion, and the test waits for that line.
`StoppedReplicaTest.servesAfterRestartJustAfterKill` keeps the immediate restart, and is expected to fail.

## A firewall's refusal

A model tester noted that a firewall's REJECT excludes a running replica. That is safe: an exclusion rests on superseding the incarnation, and not on its process having ended, which is the case
that the Spin model checks. `StoppedReplicaTest.exclusionBehindFirewallLosesNoBooking` excludes a running leader, and the `FIREWALL` schedule adds such refusals to the random faults.

It costs availability if another replica stops before the excluded one has passed its gate again (`servesAfterFirewallOpensAsAnotherReplicaStops`, expected to fail). No rule avoids that:
the two survivors see the same refusals as after a kill, and once either has been a sole witness, the returning replica cannot know what the stopped one has promised.

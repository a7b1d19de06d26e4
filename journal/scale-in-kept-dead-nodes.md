# Resizes that left a tier without a running node

**Found by** model testers, on real processes.

| how it showed | cause |
|---|---|
| After one crash, the autoscaler stopped the tier's only running node and kept the dead one: 0 of 569 bookings. `scale` did the same beside a drained node | A scale-in kept the lowest indexes, whatever their state |
| A second drain was accepted, and started 25 s late | Its guard counted a drained node as one that remains |
| `scale` exited 0 after 30 s when the added node died on another host | It read only this host's failures, and took its timeout for success |
| `scale` exited 0 and gave keys to a node without a process | A node's `kill` outlived its removal, so the start that followed did nothing |
| A host that was cut off scaled in the loaded chain when it returned | Its autoscaler saw only its own idle node, and its resize had the latest time |
| An autoscaled tier whose only node was on a lost host stayed down; `scale` put nodes on retired hosts | Without samples there was no decision; the selection did not read retirements |

**One question, asked everywhere: can this node serve?** It has a process, reports, and is neither paused nor being drained. A scale-in keeps such nodes first, in `run` as in `up`. A drain must leave one. `scale` exits 3 unless
each node that it added is one, and names any other member that is not. In `run`, only a node's own host answers the question, through the hosts' agreement, so all hosts still choose alike.

Refusing a scale-in beside a dead node was the other option. An autoscaler has nobody to refuse to, and replacing a dead node by a scale-in and a scale-out is a reasonable thing to do.

**A removed node's machine is gone,** in a live chain, and so are its kill, restart and pause. A `run` keeps them, since its checker takes a `kill` for lasting until the end.
A drain is shared state of all hosts and ends on its own timer, so a scale-out skips a drained slot instead.

**An autoscaler needs a majority,** both when it measures and when it acts. Checking only at the act left a gap: a host that had been cut off could act just after the cut on what it had measured during it.
Retired hosts do not count, or replacing three of five machines would end autoscaling. The cost: a chain of two hosts does not autoscale while one is down. A manual `scale` needs no majority, since the operator asked for it.

A round without any sample resizes to the same count, which moves the nodes of silent hosts. A first version did that only while no resize was pending. That differs between hosts, and in a `run` one of them would have waited for an agreement that the others never began.

That rule caused a new bug, which a model tester found: a host that resumed after 45 s ran its overdue rounds without samples, and resized a loaded tier from 6 nodes to the 2 that it remembered. The general fault was that a decision outlived
the count from which it was made. Now each carries that count, and is dropped if the tier has another by the time that the other hosts have been heard (`resumedAutoscalerKeepsTheNodesThatAnotherHostHasAdded`).

**Waiting for a silent host.** A live resize no longer waits 30 s for a node that has died or whose host is silent. In a `run`, a resize or a fault on a leader still waits up to 30 s. All hosts must apply the same schedule,
and 30 s of silence is what makes a host lost; a shorter limit would end runs whose `external` fault is a brief cut.

**Tests.** `ClusterScalerTest` (killed, drained and lost nodes), and in `WholeChainCommandsIT`, `neverStopsTheLastRunningNodeAndReportsADeathOnAnotherHost` and `autoscalerWithoutAMajorityChangesNothing`.

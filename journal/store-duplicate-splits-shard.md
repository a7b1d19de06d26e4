# A replaced machine formed a second majority

Found by a model tester. A cut-off host was replaced without being stopped. A later partition left another replica on its side. Both sides
served: 20 seats were sold twice, and 20 bookings were lost.

**Cause.** A member is [the process that replies at its address](store-duplicate-replica.md), and that differed between the sides.

**First fix.** A replica remembered each incarnation that it had seen superseded, and told restarted replicas. That left four holes. The first two were
known, and the others were found from the code:

- All other replicas restart at once, and forget.
- ReadIndex rounds, and the messages without a reply, named no incarnation.
- The machine is replaced while all others are stopped, so none ever sees both.
- A second machine passes its gate at another address, and one replica later reaches it.

**Fix.** `Membership` lists the accepted incarnations and not only the refused ones. An incarnation is accepted while it is in its gate. The gate
opens once its witnesses had accepted it at one instant, which takes a second reply from each. An unknown incarnation that is past its gate must start over,
unless its gate knew of the receiver and of the incarnation that it replaces. That exception keeps a replica that was away from deposing a leader.
A restarted process knows none, so its gate accepts only those that no other reply disputes.

A list on disk was rejected on paper. A replica in its gate must not write, and a list of refused incarnations closes only the first hole.

The new `DUPLICATE` schedule runs a minority of the members on two machines each. Before the fix, 404 of 500 seeds broke an invariant with three replicas, and 448 with five.
It found three mistakes in drafts of the fix:

| draft | schedule |
|---|---|
| Any majority may accept | Two new machines of five accept each other, and the two old ones keep a third replica |
| Naming the predecessor is enough | The others restart and return to the predecessor. Its successor then appears with a stale log |
| Only a sender's own messages start a probe | Two followers never talk, so their views differ for good, and a third waits in its gate |

**Tests.** `DuplicateReplicaTest`, of which four fail without the fix, and the `DUPLICATE` schedule. Two tests of `StoreRecoveryTest` and two of `PlantedBugsTest`
timed their faults by a gate that opened after one round, and were timed anew.

**Cost.** A gate opens 150 to 200 ms after a restart in simulation, where it took 25 ms: the others must reconnect and probe first. On slow links it takes two more round trips.
A ReadIndex message has 9 more bytes.

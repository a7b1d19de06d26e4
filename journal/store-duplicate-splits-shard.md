# A replaced machine formed a second majority

Found by a model tester. A cut-off host was replaced without being stopped. A later partition left another replica on its side. Both sides
served: 20 seats were sold twice, and 20 bookings were lost.

**Cause.** A member is [the process that replies at its address](store-duplicate-replica.md), and that differed between the sides.

**Fix.** A replica remembers each incarnation that it has seen superseded. It drops that incarnation's replies, and so its requests, and tells it
to pass the start-up gate again. The gate does not open on a side without a majority of the other replicas. A restart of the old machine meets the same gate.
Probe replies list the last eight superseded incarnations of each member, so a restarted replica learns them again.

**Still open.** Nothing of this is on disk, so replicas that all restart at once between the replacement and the partition accept the old machine.
Closing that needs a new store format, which was not tried. ReadIndex confirmations carry no incarnation either,
so by the code, the old machine can confirm a read until it is told to start over.

**Tests.** `DuplicateReplicaTest.replacedProcessFormsNoMajorityAfterPartition`, `replacedProcessFormsNoMajorityWithRestartedReplica`,
and the expected failure `replacedProcessFormsNoMajorityAfterAllOthersRestartAtOnce`.

**Cost.** Eight bytes per response between replicas, and up to 288 per probe reply. Not measured.

# The disk guard counted an idle replica without files as intact

Found by a model tester. One follower was cut off during 50 bookings, and the other's directory was then deleted.
`restart LEADER --disk empty` was accepted, and all 50 seats were sold again.

**Cause.** The guard trusted the replica's latest sample, and a replica notices a lost directory only when it writes.

**Fix.** The runner counts a replica as intact only if its `.lock` is still the file that it started with, and both of
its logs exist and are not empty. This holds for `marisol fault` and for scheduled faults. Damage inside a file is still
found only at the replica's next start.

**Test.** `LiveCommandsIT.refusesToEmptyDiskWhileIdleReplicaLacksItsFiles`.

**Cost.** Three `stat` calls for each local replica on the runner's event loop, whenever it collects the nodes' states. Not measured.

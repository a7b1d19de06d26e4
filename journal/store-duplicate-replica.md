# A replaced machine that returned became a second leader

Found by a model tester. A cut-off host was replaced, and then returned at another address. At the next election both machines led
one term: 20 seats were sold twice, and 20 bookings were lost.

**Cause.** Votes and appends were accepted from any process with the token and a replica's index.

**Fix.** A member is the process that replies at its address. Each request carries its sender's incarnation, and a replica ignores it
unless that incarnation gave the latest probe reply from that address. A mismatch starts a new probe, so a restarted member is known by the time
its gate opens. Binding a vote to an incarnation was rejected on paper: the two machines could each get one of the other two votes.
This left [blocked elections](store-duplicate-blocks-election.md) and [a split shard](store-duplicate-splits-shard.md), and with five replicas [a lost entry](store-duplicate-of-five.md).

**Test.** `DuplicateReplicaTest`.

**Cost.** Ten bytes per request between replicas, and a few more probes at each restart. Not measured.

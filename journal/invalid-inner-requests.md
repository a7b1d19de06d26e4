# One inner request with a field out of range ended a node

**Symptom.** Found by a model tester. With the right token, a feed poll without versions ended a booking node, and a complaint from replica
9 ended a leader.

**Cause.** Every exception of a request's handler was fatal.

**Fix.** On a node's RPC port it closes that connection, with a rate-limited warning. On the replication port it still ends the node, since
Raft must not continue from a half-applied message.

**Tests.** `NettyTransportTest.closesOnlyTheConnectionWhoseRequestThrowsUnlessFailStop`.

**Cost.** The other calls on that connection fail too.

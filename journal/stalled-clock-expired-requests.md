# A caller whose clock had stood still had its requests expire for a minute

Found by a model tester, from the code, and shown in a simulation only. After a suspended virtual machine resumes, its clock is behind by the length of the suspension.

**Cause.** `TransitEstimator` learns a greater clock offset only after 30 to 60 s. Until then the receiver takes every request of that connection to be late by the suspension. From send and receive times alone,
that cannot be told from a link with such a delay, whose requests must expire.

**First fix.** A pong reports the transit time that the receiver has estimated. If that exceeds the ping's round trip by 50 ms, the estimate is wrong, so the caller closes the connection. A new one learns the offset afresh.
A busy connection is pinged every 2 s.

But nothing pings without `failover`, nor on the change feed's connections of a gateway or cache node.

**Fix.** The reply to a request that seems over 50 ms late carries the time at which it was read, as estimated on the caller's clock. The estimate errs early whatever the link's delay, so a time that is over 50 ms in
the caller's future shows a wrong offset. `RpcClient` then delivers the reply and closes the connection. This replaces the check of the pong. The links between replicas and between hosts ignore deadlines, and stay open.

**Tests.** `ClockStallTest`. Its model of the lagging clock now also converts the time in a reply.

**Cost.** Such a reply has a frame kind of its own and 8 more bytes. The calls that are open at the close fail as after any lost connection.

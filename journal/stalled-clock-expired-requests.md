# A caller whose clock had stood still had its requests expire for a minute

Found by a model tester, from the code, and shown in a simulation only. After a suspended virtual machine resumes, its clock is behind by the length of the suspension.

**Cause.** `TransitEstimator` learns a greater clock offset only after 30 to 60 s. Until then the receiver takes every request of that connection to be late by the suspension. From send and receive times alone,
that cannot be told from a link with such a delay, whose requests must expire.

**Fix.** A pong reports the transit time that the receiver has estimated. If that exceeds the ping's round trip by 50 ms, the estimate is wrong, so the caller closes the connection. A new one learns the offset afresh.
A busy connection is pinged every 2 s.

**Test.** `ClockStallTest.requestsAreFreshAgainWithinThreeSeconds`.

**Cost.** The calls that are open at that moment fail as after any lost connection.

**Still open.** Nothing pings without `failover`, nor on the change feed's connections of a gateway or cache node. They would need the estimate in every reply, which changes the protocol, and was not tried.
`requestsAreFreshAgainWithinThreeSecondsWithoutFailover` is expected to fail.

# A gateway that is out of CPU can refuse a health check

**Symptom.** Found by a model tester. `/healthz` on a new connection is refused while the listener is closed.

**Cause.** `ConnectionAdmission` lets the kernel refuse connections, before their path is known.

**Fix.** Keeping the listener open failed: most simulated chains then [stay overloaded](hedges-kept-http1-gateways-overloaded.md). Reading the path needs the accept that the control exists to avoid. A health check on an open connection is
still answered.

**Tests.** `ConnectionAdmissionTest.answersEveryHealthCheckOnANewConnectionWhileOutOfCpu` is expected to fail.

**No rule can answer every one.** The least work that shows a new connection's path is an accept, a read and a reset. A C loop needed 18 to 23 µs for them on an AMD EPYC core. So a gateway with 0.03 cores can examine at most
1,700 connections a second, and one with a whole core 56,000, if it serves nothing. Past that rate the kernel's queue overflows, and drops health checks like any other connection. A smaller overload could spare them only at
the cost above. A monitor should keep its connection open, or use [the metrics port](http1-cost.md).

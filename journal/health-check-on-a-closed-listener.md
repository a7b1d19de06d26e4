# A gateway that is out of CPU can refuse a health check

**Symptom.** Found by a model tester. `/healthz` on a new connection is refused while the listener is closed.

**Cause.** `ConnectionAdmission` lets the kernel refuse connections, before their path is known.

**Fix.** Keeping the listener open failed: most simulated chains then [stay overloaded](hedges-kept-http1-gateways-overloaded.md). Reading the path needs the accept that the control exists to avoid. A health check on an open connection is
still answered.

**Tests.** `ConnectionAdmissionTest.answersEveryHealthCheckOnANewConnectionWhileOutOfCpu` is expected to fail.

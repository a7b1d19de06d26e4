# Every attempt at a stopped gateway was exempt

Known from audit.md, where the exemption was widened after a failing run.

**What no design can avoid.** A paused process or a lost host sends nothing, and riders share no state. A request's first attempt at that
gateway therefore gets no reply, whatever the chain does. A hedge can save the request, but if the hedge is shed the first attempt still
ends without a reply. That part stays exempt, and `slow_lost_requests` counts it.

**What was avoidable, and is now a late failure.**

- A timeout at a killed or restarting gateway after its detection. The kernel refuses those connections at once.
- A request's second attempt at the same silent gateway, while a working one was untried.
- The first attempt of a cooperative rider who has retries and did not hedge it, while a gateway worked. That is any control set without `failover`.
  Riders without retries, and uncooperative ones, are not the controls' to change. Earlier records lack the retry count, and are judged as before.

**Tests.** `ExemptionTest.exemptsTimeoutAtDeadGatewayOnlyIfItsHostCannotRefuseConnections` and
`exemptsNoRetryAtTheSameSilentGatewayWhileAnotherIsUntried`, `exemptsNoTimeoutAtSilentGatewayThatTheRiderCouldHaveHedged`.

**Cost.** Not measured.

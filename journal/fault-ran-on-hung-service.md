# A hung service got the fault

Found by a model tester. With `rider.timeout: 10s`, `start` ran 8 s after the server's last response.

**Cause.** The health gate counted only finished requests, and none had timed out yet.

**Fix.** Generators count the pending requests that arrived over 1 s before the first fault. The gate waits while their loss would take
goodput under 99%. Counting them as lost was rejected, since a healthy service may take seconds to answer.

**Test.** `ServiceHealthTest.admitsTheFaultOnlyOnceEarlierRequestsAreAnswered`.

**Cost.** For a service that takes over 1 s to answer, the first command starts later by the excess. A surge is not held back.

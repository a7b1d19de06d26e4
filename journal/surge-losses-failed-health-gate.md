# The losses of a surge made a slow service "unhealthy before the trigger"

Found by a model tester, with a healthy service whose slowest requests took 4 s.

**Cause.** While the gate waited for pending requests, it counted every new loss, including those of the surge or rate profile.

**Fix.** Generators also count the losses of the requests that arrived over 1 s before the first fault, and only those count
during the wait. Without a command the gate does not wait, and the checker judges the period before the trigger.

**Test.** `ServiceHealthTest.lossesOfASurgeDoNotMakeTheServiceUnhealthy`.

**Cost.** A hung service whose requests have not yet timed out gets a whole surge.

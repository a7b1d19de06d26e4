# The refusals of a pause's backlog skipped an injected delay

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Found in a review of the code, and shown in a test only. A gateway with a `delay` fault sent those 503s at once, which softened the fault.

**Cause.** `RequestDispatcher.refuseRequest` wrote to the connection directly.

**Fix.** It passes through `NetworkFaults`, like every other response.

**Test.** `ConnectionLimitsTest.delayFaultAppliesToTheRefusalsOfALongPause`.

**Cost.** None without a fault.

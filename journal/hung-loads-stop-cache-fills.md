# Hung loads stopped every later load

Found by a model tester. With `coalescing(false)`, four loads that hung in a 1 s failover made the cache shed all loads of a healthy source.

**Cause.** Such loads have no timeout, so they stayed in `MeasuredBacklog`, and no new load could refute its estimate.

**Fix.** A load counts for at most `loadTimeout`.

**Test.** `LookAsideCacheTest.hungLoadsWithoutCoalescingStopCountingAsABacklog`.

**Cost.** One timer for each paced load without coalescing; not measured.

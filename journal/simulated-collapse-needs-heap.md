# A simulated collapse needs gigabytes of heap

Known from the benchmarks: `surge` with controls off needs over 7 GiB at full scale. At scale 0.2 and with 200 MiB, it ran out 3 s into the surge, and
the message named `--scale` and `-Xmx`.

**Not fixed.** The backlog is what is simulated. Four gateways admit 131,072 requests each, and every one has its own timers and retries, which decide when
the collapse ends. The real processes of a collapse take 18.6 GiB (automatic-sizing.md). Dropping abandoned requests is the `deadlines` control, so it would change
the verdict. A more compact representation was not tried.

**Test.** `SimulationMemoryIT.simulatesACollapseInABoundedHeap` is expected to fail. The same run with controls on fits its 128 MiB.

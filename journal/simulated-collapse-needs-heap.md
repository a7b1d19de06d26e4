# A simulated collapse needs gigabytes of heap

Known from the benchmarks: `surge` with controls off needs over 7 GiB at full scale. At scale 0.2 and with 200 MiB, it ran out 3 s into the surge, and
the message named `--scale` and `-Xmx`.

**Not fixed.** The backlog is what is simulated. Four gateways admit 131,072 requests each, and every one has its own timers and retries, which decide when
the collapse ends. The real processes of a collapse take 18.6 GiB (automatic-sizing.md). Dropping abandoned requests is the `deadlines` control, so it would change
the verdict.

**Test.** `SimulationMemoryIT.simulatesACollapseInABoundedHeap` is expected to fail. The same run with controls on fits its 128 MiB.

## What the heap holds

At scale 0.1 and 60 s, a class histogram had 234 MB of objects. 943,000 calls waited for a `StaticPool`, at 170 bytes each and 161 MB in all: the waiter, two callbacks, and the request's
context, deadline and priority. The nodes' own code allocates them, so a real node holds the same. Sharing the priority would save 15 MB, and the test's bound needs over 100.

**Tried.** `-XX:+UseCompactObjectHeaders` on JDK 25. With 128 MiB the run still ran out, 4 s into the surge.

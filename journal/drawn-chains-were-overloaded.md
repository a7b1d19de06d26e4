# Six drawn chains were overloaded before any fault

Known from the 2,016 published incidents, where they were `invalid`.

**Cause.** Five had two gateways with 17,000 to 22,000 HTTP/1.1 requests/s each, an estimated 0.92 to 1.15 cores. A node has one event loop, so a higher
limit changed nothing: goodput was 93.44% with 1 core and with 1.5. The sixth gave its booking nodes 0.065 cores where they use 0.076, with a timeout of 150 ms.
The estimate has no term for the change feed, which is the likely difference.

**Fix.** After the faults are drawn, `ChainGenerator.relieveCpu` adds gateways, or raises such a small limit. Correcting the estimate itself would have changed every
incident with a CPU limit. Of the 2,016, the six changed, and 8100120 and 8100357. None of the eight is invalid now.

**Test.** `RandomIncidentsTest.drawnChainIsHealthyBeforeItsFirstFault`.

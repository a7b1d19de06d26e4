# With controls off, `gateway-cpu` did not always collapse

Seen in the published runs: one of two served the whole surge.

**Cause.** The trigger was within the capacity of a fast core once the gateway's code was compiled. Half of the load stands for a core of twice the speed. With 10,000 requests/s on four cores, and the surge at 25 s:

| gateway's cores | during the surge | verdict |
|--:|--:|---|
| 0.3 | 0.3 | `collapsed`, but only after it had served two of the surge's three seconds |
| 0.4 | 0.4 | `recovered`, with nothing lost |
| 0.4 | 0.2 | `collapsed` |

With the surge at 5 s, the gateway was still compiling, and failed in the first second. The collapse itself has a wide margin: at the full load it lasted with 0.6 cores, since a gateway that holds a backlog spends up to half of its time in the collector.

**Fix.** The scenario also halves the gateway's CPU during the surge, for every control set. A larger surge would exceed what the generators can retry.

**Test.** `CpuLimitsTest.gatewayCpuCollapsesOnCoresThatAreThreeTimesAsFast`.

**Cost.** The incident is harder for the controls too. On five cores, with the faults at 12 s, `off` collapsed. `on` lost 345,931 requests and was back at 100% after 5 s, in a run that was invalid, since a generator fell behind.

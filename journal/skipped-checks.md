# Limits, promises and keys that were skipped

A model tester found these, except where noted. Each run or command exited 0, or 1 in the fourth row.

| how it showed | cause | fix | test |
|---|---|---|---|
| A service behind the waiting room lost 281 orders, with `max_lost_bookings: 0` | The expectation was stored under `on`, which matched only an equal control set | `controls_on` applies to every run through the proxy. A key for each of those sets was not added: the limits would still be skipped by default | `ServiceExpectationTest` |
| With `expect.controls_off: null`, a service lost 316 orders unchecked | The null entry was selected | Null entries are removed first | The same |
| After a rescue, a second fault caused 7,034 late failures with controls on, and `shed_latency` passed | The waiver lasted until the last recovery | It ends with the first recovered second after the switch | `ActionsTest.rescueWaivesNoPromiseForALaterIncident` |
| A `scale` action before the trigger made a successful rescue fail two promises | The first action was taken for the rescue | The rescue is the first switch of the controls. Recovery times count from the first action after the trigger began | `ActionsTest.actionBeforeTheTriggerIsNoPartOfARescue` |
| A pause of a node that the autoscaler never added was recorded, and the run passed | Nothing compared a fault's targets with the nodes that were present | The run is `invalid` if a fault names a node that is absent throughout, unless a drain stopped it | `ScalingTest.faultOnANodeThatWasNeverAddedMakesTheRunInvalid` |
| After a scale-in left too little capacity, `recovery` was `not_applicable`, and a collapse only `degraded`. Found by a model that compared tests with the promises | The exemption for a `kill` counted the nodes that were left, whatever had removed the others | Only kills excuse, and not if the tier would be too small with the killed nodes but large enough without the scale-in | `ScalingTest.onlyAKillExcusesALackOfCapacity`; another case had required the exemption |
| `incidents` passed a run whose `durability` was `unknown` | A row kept only failures | Exit 3, and the column `unknown_promises`. It also ignored `expect`, `variants` and ineffective `--set` keys, which now exit 2 | `IncidentsCommandTest` |
| A variant's `rider.retries` changed nothing, since every population had its own | Only `booking_share` had that rule | Exit 2, also for `--set` and for an axis of `sweep`. `rider.timeout` stays allowed, since it is also the gateways' deadline | `IneffectiveKeysTest` |
| `near_cache.gateway_share` and `failover.gateway_cache` were accepted without effect. Known before | `edge-cache` had replaced them | Exit 2, with the replacement. A backup's scenario is not checked, so it still opens | The same |
| `sweep` gave 16.5 requests/s as the safe load of a chain that was stable up to 400 | The lowest loads were `invalid`, and a stable range that reaches the axis's end was reported by its lower edge | On a load axis it is the upper edge. A first version then printed "over the whole range", which an existing test caught; `stable_from` states the lower edge | `SweepTest.safeLoadIsTheUpperEdgeIfOnlyTheLowestLoadsAreInvalid` |
| `sweep --scale 0.2` gave a `low_loss_load` of 10,000 requests/s for `max_lost_requests: 150`, where the full chain lost 638 | Loads were converted to the scenario's units, and losses were not | Each count is multiplied by the ratio of the scales | `RunClassifierTest.appliesDefaultLossLimitOrThatOfExpect` |
| `benchmark --from` showed a clean row for a run whose `verify` and limit had failed | It read only the promises, and always exited 0 | It combines the files' exit statuses, and lists each run's new key `unmet` | `VerdictCommandTest.benchmarkOfStoredResultsKeepsTheirExitStatusAndNamesWhatFailed` |
| `sweep` passed runs whose `durability` was `unknown` | It counted only violations | They are counted and kept, and it exits 3 | `VerdictCommandTest.sweepDoesNotPassWhileASafetyPromiseIsUnknown` |
| From reading: `--confirm` passed if a point below the safe load failed both simulated and for real | It only compared the two | A real failure at a load that the map calls safe exits 1 | `SweepTest.realFailureBelowTheSafeLoadRefutesTheMap` |
| From reading: `check --output` of a damaged record exited 3, and left an earlier passing `junit.xml` | It archived only after reading | The earlier report is archived then too | `VerdictCommandTest.checkOfADamagedRecordLeavesNoEarlierReportInItsOutput` |

**Cost.** None in time. Scenarios with the refused keys need them removed.

# Alternating faults stayed exempt

Known from exemptions.md, and reproduced by a model tester. Twenty delays of 1 s that alternated between 2,000 and 2,001 ms passed
`shed_latency` with 13,406 exempt failures. With equal delays, 13,401 were late.

**Cause.** Only equal faults were joined, and only across 50 ms. Any other got a new second for detection.

**Fix.** `FaultSuccession` follows each affected link of the attempt's path back through earlier faults of any type. If one of about the same
size had been detected, the new one exempts nothing. A gap under 1 s earns only its own length for detection.

Joining whatever touches was rejected: a lasting delay of 1 ms would then remove the exemption of every later pause. A fault that is over
twice as large as the one before it is still a new one.

**Tests.** `ExemptionTest.exemptsAlternatingFaultsOnlyUntilOneAsLargeWasDetected`, `SplitFaultTest.detectsFaultAnewOnlyAfterGap`.

**Cost.** Not measured.

## Gaps and growing faults

A pause in every other second was still exempt throughout, and so was each fault that was over a tenth larger than the last.

**Fix.** `DetectionBudgets` gives each link the exemption of one fault for a whole series. A fault spends only the time up to its last exempt
attempt, so a chain that detects in 200 ms passes five such faults. This needs no comparison of sizes. Allowing nothing for a repeated fault was rejected,
since no chain can refuse a request that it has just sent to a link that worked.

A series must end at some gap, or two faults an hour apart would share one second. That gap is 10 s. With the recovery window as the gap,
a model tester found that two pauses 52 s apart failed, and passed with a shorter window.

**Tests.** `ExemptionTest.noSeriesOfFaultsExemptsMoreThanOneFault` failed for all 100 seeds before. `sharesTheTimeForDetectionWithRecentFaultsOfTheSameLink`.

**Cost.** None of the chain's seeded tests changed its result.

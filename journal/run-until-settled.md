# A run ended while the chain could still relapse

Two false passes were known from model testers. In both, the run's length was fixed from the scenario, and the chain collapsed after it.

| input | a run of the fixed length | now |
|---|---|---|
| A released day whose entries expire together, at a store near its tipping point ([relapse-after-one-ttl.md](relapse-after-one-ttl.md#the-second-expiry)) | `recovered` at 43 s; it collapses at 55 s | `degraded`, at 76 s |
| An autoscaler that shrinks the cache tier from 8 nodes to 5, 4 and 3 | `recovered` at 38 s; it collapses at about 55 s | `degraded`, at 102 s |

**Rule.** Two seconds before a run would end, the hosts agree on whether it has shown a reason to go on. `RelapseMonitor` knows two.

- An autoscaler has added or removed a node that it had not added or removed since the trigger. The run then lasts as long after that step as after the trigger. An oscillating autoscaler repeats its steps,
  so its run ends. That was the objection to making a run invalid if a count changed in its last TTL.
- In the last TTL, a shard had a second at 50% utilization or more, and 25 points above its median. The run then covers one more TTL, up to four in all.

The earlier attempt used the first expiry's utilization to refuse a verdict, and would have refused half of the true passes. The same signal only prolongs the run now, so a wrong guess costs time and no verdict.

**Measurement.** The first chain ran with store capacities of 310 to 340 queries/s and seeds 1 to 16, and each run again for 220 s, which is eight expiries.

| runs of 64 | `recovered` | of those, collapsed in the long run | length of a recovered run |
|---|--:|--:|--:|
| Fixed length | 37 | 3: two at the second expiry, one at the third | 43 s |
| Now | 34 | 0 | 109 to 118 s |

**What remains.** Each expiry is a draw, so no finite run is a proof: a chain can collapse at a fifth burst, or at an autoscaler's repeated step. Neither was observed. A refill that met the final load is
still taken to stand for its repetitions, and prolongs nothing, because the default run would otherwise grow with it.

**Cost.** Only runs that already covered a TTL can grow: those with an action, an autoscaler, a rising rate or an eased refill. Their length can now differ between control sets, so set a `duration` to compare their losses.

**Tests.** `RelapseTest.isNotRecoveredIfTheSecondExpiryCollapsesTheChain`, which was expected to fail, `isNotRecoveredIfALaterStepOfAnAutoscalerCollapsesTheChain`, and `RelapseMonitorTest`.

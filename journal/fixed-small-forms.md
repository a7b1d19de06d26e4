# Fixed small forms in place of the shrinker

**Problem.** A scenario that did not fit was reduced automatically, if a comparison of predicted loads accepted the reduction. Model testers found a false pass
after each repair of that comparison: hot shards, releases, slowdowns, home nodes, TTL actions and three kinds of shifted expiry
([sizing-averaged-out-hot-shard.md](sizing-averaged-out-hot-shard.md)). Any tolerance admits a chain on the other side of its tipping point, so the list had no end.

**Choice.** Nothing that gets a verdict is reduced by a rule. `small-forms.yaml` lists forms of the shipped scenarios, and `SmallFormsMain` simulates each beside its full scenario.
Any other scenario that would exhaust the machine exits 2. `ScenarioShrinker`, `LoadComparison`, `ShrinkConstraint`, `Reduction` and `TierLoad` are gone.
The forms began as what 0.4.0 chose on 2 and 4 cores. One more, at scale 0.2 with all nodes, serves 8 cores and the default sweep.

| option | why not |
|---|---|
| A `small_forms` key in each scenario | A user who copies a shipped file and edits it would keep a form that nobody verified. A form is instead found by comparing the effective text |
| Simulating the original beside each reduced run | A full collapse takes minutes and gigabytes, which a small machine lacks |
| Refusing as soon as the spare cores are missing | An exhausted host makes a run invalid, never falsely `recovered`. So such a scenario still runs, with a warning |
| Refusing `up` too | It gives no verdict, and directories of earlier releases must reopen, which needs their factors anyway. `ServingSize` keeps that much, and no longer adjusts the TTL |

`up --set topology.store_shards=2` on a directory of one shard served one, because sizing for 2 cores would have lowered the count too. A count from `--set` is now never lowered,
so that exits 2. A directory that an earlier release made with such an option and a lowered count reopens without the option, or with the stored count.

**Cost.** A changed scenario needs `--simulate` or `--scale` on a small machine, and its sweep runs at its own size. Machines of 8 to 13 cores run the default at scale 0.2.

**Wrong guess.** The first comparison simulated every collapse to its end, six at a time. It filled 12 GiB, spent most of its time collecting garbage, and finished no scenario in 7 minutes.
A collapse with controls off now ends by the sweep's `EarlyStop`.

## What the comparison found

Three shipped scenarios had a false pass on 2 and on 4 cores, in the sizes that 0.4.0 had accepted as equivalent (TTLs rounded to 0.1 s). Their forms were removed. The causes were not investigated.

| scenario, controls off | full | both forms |
|---|---|---|
| `gateway-cut-off`, `uniform-latency` | collapsed | recovered |
| `runbook`, its release in steps | collapsed, by its `expect` | recovered |

The 72 forms that remain, of 33 scenarios, have the full verdicts with seed 1. That was simulated before every simulation charged CPU; the four forms of `SmallFormsTest` also passed afterwards.
For `surge`, `surge-eviction`, `retry-storm` and `thousand-nodes` the reference was the file's `expect`, since three such full collapses at once filled a heap of 12 GiB.
The comparison did not finish for these files of `varied/`, so their forms were removed too: `old-apps`, `release-ramp`, `rolling-restart`, `slow-remote-store`, `small-cache`.

On real processes on 2 cores, one run each:

| scenario | controls off | with controls |
|---|---|---|
| `cache-restart` | collapsed, 133,067 lost | `on`: recovered, none lost |
| The tutorial | collapsed, 101,548 lost | `admission` and `retry-budget`: recovered in 2.3 s, 2,154 lost of a limit of 3,750 |

An earlier run of `cache-restart` was invalid with controls off, while other programs used the same cores.

## With other seeds

The forms for 2 cores of 29 scenarios were simulated again with seeds 2 and 3, CPU costs and the tail of the load, with controls off and on. 28 had one verdict for both seeds, and the expected one where their file states it.

`brief-partition` did not. With controls off its form collapsed for seed 2 and recovered for seed 3, and the full scenario did the opposite. It lies at its tipping point, so no form can stand for it, and its two were removed
(`SmallFormsTest.scenarioAtItsTippingPointHasNoForm`). That may also be what the three removed earlier have in common.

The larger forms were not run again, and other control sets remain unverified. There are hundreds of those, each with its own tipping point, so a list of verified ones would refuse most commands on a small machine.

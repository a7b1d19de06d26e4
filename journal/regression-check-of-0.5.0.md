# The regression check of 0.5.0

## Problem

Most of the chain was redesigned since 0.4.0. Model testers had written 100 scripts, each of which drives the unchanged programs and once showed a bug.
They are not part of CI. A model tester who wrote none of the code ran them, and opened files of every release. It found two bugs that CI had missed.

All runs are on 3 to 8 cores of a shared 32-core virtual machine. Every attempt is counted.

## The scripts

| commit | passed | failed | could not tell |
|---|--:|--:|--:|
| 7dd8c4c2, first attempts | 93 | 3 | 4 |

On 482ba6aa, and on 76cd0715 for the library's 17, 97 passed every attempt. Three of those are replacements. The other three had mixed results:

| the script tests | results | finding |
|---|---|---|
| No timeout when the store becomes 15 times slower, about 5 s into a refill | On 6 or 8 cores, 7dd8c4c2 had 8, 0, 40, 18 and 0 late failures, and 482ba6aa 0 and 24. 0.4.0 had none in 5 runs, alternated with the first five. On 3 cores, 7dd8c4c2 had 1,358 and ran out of CPU | Open; see below |
| A gateway that is out of CPU refuses within `max_staleness` | As written, its quota is too small for this processor, also with 0.4.0. With 0.18 cores and a twelvefold surge, the slowest refusal took 227 ms on 7dd8c4c2, and 3,480 and 245 ms on 482ba6aa. One more run of each was invalid. With 0.25 cores and the original surge nothing was refused | Its simulated form passes with 26 ms, and fails on 0.3.0 with 3,194 ms. The 3,480 ms are not traced |
| A shard accepts bookings again after a slowdown | `degraded` once, then `recovered` twice | The shard had recovered. 75 bookings were late within 0.3 s, 66 s after the fault. Another script was writing 1.8 GB to that disk, which is a guess at the cause |

Two results on 7dd8c4c2 need a note. A slow cache tier with store errors had one late refusal on 3 cores, and none in five runs on 8, one of them on 482ba6aa; 0.4.0 had 51 and 36.
The gateway with 2,000 h2c connections passed on both commits, so an earlier run that could not tell was not reproduced.

### The steep slowdown

A queue tolerates a sevenfold slowdown, so the script passes only if the refill's queue has drained by then. The first guess was a regression.
In a simulation with the slowdown 4, 5, 6 and 7 s into a refill and four seeds each, 7dd8c4c2 had 826 late failures and 0.4.0 had 1,046, exempt ones included.
So both have the limit, and admission was not changed. That does not explain why only 0.5.0 showed it on real processes, in 4 of 7 runs against 0 of 5.
It is a known issue, with a test in `BrokenPromisesTest`.

### Replacements

Each fails on 0.3.0, and passes now.

| the script tests | why it could not tell | replacement | on 0.3.0 |
|---|---|---|---|
| Reads after a shard's restore are fresh | An old directory now serves only after `marisol restore` | Each node has a host, so the upper tiers run through the restore. The measurement is unchanged | A read was 20.3 s stale |
| `check` refuses hosts of different runs | `run --hosts` now exits with the verdict's status | It accepts status 1 from the run that is meant to fail | The mixed record exits 0 |
| The advertised capacity respects a CPU limit | The load exceeds the advertised capacity, so `recovery` does not apply | It also fails if 80% of that capacity exceeds the answered rate in the overload | 50,083/s advertised, 14,000/s answered |

## The two bugs

- **`sweep` named a safe load above loads that fail.** See [the sweep's entry](sweep.md#a-failure-at-the-low-end-was-skipped).
- **Every run of the chain that 0.4.0 had recorded was `invalid`.** An event gained a field. Old events got its default only in the reader for logs without checksums, and 0.4.0 was
  the first release with checksums. The tests had records of 0.1.0 to 0.3.0 only. Both readers now share one parser, and the tests have a record of 0.4.0.
  Add a release's record to `checker/src/test/resources` before its format next changes.

## Files of earlier releases

Each release wrote these itself, and 482ba6aa opened them.

| files | result |
|---|---|
| Eight `up` directories with two shards and 19,626 to 21,561 acknowledged bookings, four of them killed under load | Every booking has its body and shows in the availability. No sampled seat sells again. The same holds for the killed ones after more bookings, a restart, a backup and its restore |
| Directories of 0.3.0 and 0.4.0 on three hosts, with 1,997 bookings each | The same, without the backup |
| 46 runs in 23 directories: simulated and real, with random faults, actions, two hosts and a service. Six were `invalid` when recorded | The same verdicts, promises, losses and exit statuses. Two recovery times differ by 0.1 s, two counts of late failures by under 1%, and `max_amplification` in its fourth digit |
| 195 shipped scenario files, and 60 that `run`, `search` and `sweep` wrote | All are valid |

No command reads `sweep.json` or `search.json`, so only their scenario files were checked.

## The safe load on real processes

Two chains with controls off, two gateways, two booking nodes and a store that is never the bottleneck. The sweeps and runs are of 7dd8c4c2 for the first and d6d6f752 for the second.

| CPU limit and trigger | safe load | real runs at it | real runs above it |
|---|--:|---|---|
| Gateways at 0.2 cores; the booking tier pauses for 4 s | 2,710/s | 3 of 3 recover | Recover at 4,000, 6,000, 8,000 and 12,000/s |
| Booking nodes at 0.12 cores; the cache pauses for 4 s | 3,910/s | 3 of 3 recover | Collapse at 6,000 and 9,000/s |

Both loads are safe. The first is over four times too low, which is more than the 1.6 times by which the shipped costs overstate an idle machine's.

## Second checks of corrected tests

| test | finding |
|---|---|
| `ClientControlsTest`, durations within 1% instead of equal | It had stopped comparing the median and the maximum. All three are compared now |
| `RandomPopulationsTest`, a fixed period | No prolonged run remained. The original scenario is back as a second test, in which only a later end may add journeys |
| `CellsTest`, pings without the read-back | It ignored the period's last second, and no longer does. It fails with each of three calls of `stopKeepAlive` disabled |
| `CpuShortageTest`, which replaced a unit test of refusals under stalls | It checked only the goodput, which retries can keep at 100%. It now also requires no refusal |
| `ExemptionTest` and `RateCsvTest` | They follow documented changes, and are as strict |

# The figures of 0.5.0

## Problem

The published figures came from five builds, some of them two releases old. All are now of 482ba6aa, and `benchmarks/release-figures` measures them. This entry has every run.
Real processes ran on virtual machines with 32 AMD EPYC vCPUs and nothing else. *Steal* is the cores that those vCPUs waited for their host. Simulations and the soak ran on a shared machine.

## Which baseline is fair for the incidents

`controls-0.4.0.csv` has the controls of 0.4.0 with CPU costs that were calibrated on that code. The costs of 0.5.0 come from another calibration, of cheaper code on a busier host. I expected the two effects to cancel.
They do not. Commit db649a40, with the current costs except that of a waiting request, which it lacks, ran the last 716 incidents:

| the controls of 0.4.0 | its own costs | the current costs |
|---|--:|--:|
| Avoidable loss | 7,761 | 3,205 |
| Lost bookings | 190 | 78 |
| Late failures | 24,221 | 5,684 |
| Incidents that break `shed_latency` | 121 | 140 |

So the costs alone give 0.41 (0.20 to 0.92). Part of that is a real gain of the code, since an HTTP/1.1 request fell from 39 to 26 µs, and part may be the calibration. Neither baseline is right alone, and both are published.
The results are in `benchmarks/incidents/controls-0.4.0-at-costs-of-0.5.0.csv`. The arrivals of the two releases have the same distribution, but are not the same draws.

| against 0.4.0 | target | its own costs, 2,016 | the current costs, 716 |
|---|--:|--:|--:|
| Avoidable loss, above its bound | 0.5 | 0.34 | 0.59: missed |
| Lost bookings | 0.7 | 0.46 | 0.70 |
| Late failures | 0.33 | 0.20 | 0.63: missed |
| Incidents that break `shed_latency` | 7% | 14.2% against 15.9%: missed | 14.5% against 19.6%: missed |

Of the 1,003 incidents with no CPU limit, 33 break `shed_latency`, against 64; the target was none. With uncooperative riders the three ratios against the recorded results are 0.58, 0.77 and 0.52.
An earlier slice, seeds 8101000 to 8102015, gave 0.56, 0.73 and 0.63 at equal costs.

## The default job

The first version runs its control sets in sequence, so here they were two commands on 16 cores each (`split-default-job`), which is how later versions divide the machine. Its whole command ran once, in the rehearsal.
A pair is the 10 s before the trigger and the last 10 s. Every run collapsed with controls off, and lost nothing with them on.

| version | s | off: lost | off: µs | off: GiB | on: µs | on: GiB | on: p50; p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| a02cb8d | 175 | 3,370,823 | 122.0/108.1 | 6.6/19.9 | 113.6/102.3 | 6.5 | 3.3; 16.9 |
| 88cf07c9 | 131 | 3,317,152 | 75.2/129.9 | 4.3/22.2 | 68.4/64.9 | 4.4 | 3.0; 20.5 |
| 482ba6aa | 116 | 3,321,766 | 77.1/64.5 | 4.4/6.6 | 70.6/56.5 | 4.6 | 2.7; 19.7 |
| a02cb8d | 171 | 3,348,563 | 111.0/100.1 | 6.5/19.9 | 108.8/82.9 | 6.5 | 3.3; 16.8 |
| 88cf07c9 | 132 | 3,315,259 | 86.6/122.9 | 4.3/22.1 | 80.8/69.4 | 4.4 | 3.3; 21.0 |
| 482ba6aa | 116 | 3,323,491 | 76.4/65.7 | 4.4/6.6 | 71.0/57.9 | 4.5 | 2.7; 19.7 |
| a02cb8d | 172 | 3,349,794 | 110.2/116.7 | 6.6/20.0 | 103.0/85.4 | 6.5 | 3.2; 16.8 |
| 88cf07c9 | 132 | 3,317,789 | 83.2/131.0 | 4.3/22.0 | 77.1/68.0 | 4.3 | 3.2; 20.9 |
| 482ba6aa | 116 | 3,324,355 | 82.1/67.6 | 4.3/6.6 | 78.3/60.1 | 4.5 | 2.7; 20.1 |

One more run, for `docs/report.png`, had 14 shared cores and the same verdicts.
The targets of 115 s and of 0.3 times the CPU in a collapse are missed, at 116 s and 0.51. The healthy CPU is within the range of 0.4.0. The p99 is still 3 ms above that of the first version.

| `machine-loss`, lost (bookings) | seed 1 | seed 2 | seed 3, in a burst of steal |
|---|--:|--:|--:|
| a02cb8d | 119,337 (1,229) L | 117,511 (1,182) L | 182,057 (1,902), `invalid` |
| 88cf07c9 | 0 | 0 | 23,431, `invalid` |
| 482ba6aa | 0 | 0 | 0 |
| The same, uncooperative | 102,038 (1,003) | 102,259 (987) | 103,378 (1,096) |

In the last column the older versions ran a minute earlier, so it does not show that they bear steal less well.

## The triggers

Seed 1; seed 2. **L** is a broken `shed_latency`. The first three rows had 8 cores of steal with seed 1, and `*` marks a run that a late generator made `invalid`. None was repeated.

| trigger | `off` | `industry` | `on` | `on`, uncooperative |
|---|--:|--:|--:|--:|
| `evening-release` | 833,506* | 333 L; 166 | 13 (12) L; 0 | 0*; 0 |
| `cache-restart` | 778,749 | 0*; 0 | 0; 0 | 0; 0 |
| `machine-loss` | 889,235 | 207 L; 0 | 0; 0 | 51,724 (539); 50,890 (512) |
| `cold-cache` | 866,250 | 5,611; 5,401 | 2,422; 2,256 | 2,389; 2,267 |
| `store-slowdown-eviction` | 758,774 | 8,891 (472) L; 8,499 (414) L | 7,765; 7,414 | 7,697; 7,363 |
| `gateway-cpu` | 1,094,093 | 455,594 (4,640) L; 495,227 (5,260) L | 400,734 (2,494) L; 397,571 (2,244) L | 376,477 (1,661) L; 383,540 (1,426) L |

`gateway-cpu` now includes its `cpu_limit` fault. The table of 0.3.0 had only the surge, and `on` lost 187,450 there; its other rows were 0, 0, 0, 3,428 and 7,689.

## Scale

Cores and GiB count all processes, and µs only the nodes. Seeds 1 to 3.

| run | s | steal | lost | seats | µs | p99, ms | cores | GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `million-requests`, off | 303 | 0.4 | 75,230,520 | 316,629 | 10.5/15.4 | 28.8 | 15.9/25.4 | 47.5 |
| on | | | 0 | 924,962 | 7.8/7.4 | 25.6/25.3 | 11.9/11.9 | 18.9 |
| off | 286 | 0.0 | 74,738,691 | 336,744 | 9.1/14.6 | 26.6 | 14.4/23.0 | 45.2 |
| on | | | 0 | 924,614 | 7.6/7.1 | 25.2/24.7 | 11.5/11.3 | 19.1 |
| off | 282 | 0.0 | 74,739,956 | 330,817 | 8.5/14.7 | 25.5 | 13.5/23.2 | 45.5 |
| on | | | 2 | 926,249 | 6.9/7.0 | 23.9/24.6 | 10.4/11.3 | 18.8 |
| 1,600,000/s | 71 | 0.0 | 0 | 332,879 | 8.7/8.8 | 32.0/32.3 | 21.7 | 25.2 |
| | 64 | 0.0 | 0 | 333,448 | 8.8/8.5 | 32.5/31.5 | 21.1 | 25.0 |
| | 68 | 0.1 | 0 | 332,175 | 9.3/9.3 | 35.8/34.0 | 22.9 | 25.1 |
| 43 nodes | 36 | 3.4 | 0 | 9,645 | 127.3/86.0 | 22.9/21.9 | 4.5 | 6.3 |
| 228 nodes; `shed_latency` unknown, exit 3 | 47 | | 0 | 9,645 | 392.9/326.1 | 77.3/85.5 | 15.7 | 18.8 |
| 43 nodes | 36 | 2.0 | 0 | 9,455 | 144.1/82.6 | 22.3/20.0 | 4.3 | 6.3 |
| 228 nodes | 46 | | 0 | 9,455 | 446.9/430.6 | 33.3/30.2 | 20.5 | 18.8 |
| 43 nodes | 34 | 1.1 | 0 | 9,468 | 96.2/65.4 | 20.1/19.3 | 3.4 | 6.3 |
| 228 nodes | 44 | | 0 | 9,468 | 447.7/432.1 | 31.1/30.7 | 20.6 | 18.9 |
| `thousand-nodes`, off | 308 | 0.1 | 321,477 | 3,234 | 2,370/3,032 | 45.6 | 21.9/28.2 | 73.7 |
| on; 306 late failures, exit 1 | | | 60 (13) | 5,122 | 2,448/2,666 | 41.7/42.8 | 22.8/25.0 | 74.0 |

`rescue` switches 20 s after the trigger's end. `cache-restart` and `cold-cache` recovered 20.5 and 28.7 s after that end, in one run each.

The p99 reaches 25 ms at about 1,000,000 requests/s, so the target of 2,000,000 under 25 ms is missed. That rate was not tried again.

## The soak

It exited 1 for 467 refusals of up to 68 ms. Its four cores were up to 94% busy, and the host stalled for up to 40 ms. It lost 81 of 11,000,382 requests, and no booking.

The nodes' MiB at each minute: 1632, 1644, 1652, 1660, 1659, 1670, 1664, 1670, 1679, 1684, 1688, 1698, 1702, 1707, 1705, 1692, 1700, 1541, 1675, 1698. Restarts cause the dips, and so hide some growth.
From minute 10 to 15, each node that did not restart grew by 0.7 to 3.3 MiB, and each generator by under 0.1. The runner held 609, 974 and 1,080 MiB at minutes 5, 10 and 15.
Its heap may grow to 60% of the machine, so that may be garbage; its live set was not measured. The script missed the sample of minute 20, which is fixed.

## The rehearsal

One run each, shortly after 7dd8c4c2, on another machine.

| run | result |
|---|---|
| The default job | 116 s; 281 s for a02cb8d |
| The six triggers, `on` | 0; 0; 0; 2,384; 7,724; 289,522 L |
| The same, uncooperative | 0; 0; 51,456; 2,347; 7,739; 406,465 L |
| `industry` | 160; 0; 0; 5,630; 8,887 L; 418,758 L |
| `machine-loss` at full scale, and uncooperative | 0 and 102,271; a02cb8d lost 117,230 and 118,946 |
| 1.0, 1.3 and 1.6 million requests/s | Nothing lost, with a p99 of 24.6, 27.3 and 32.0 ms |
| 43 and 228 nodes | 3.5 and 20.1 cores |
| `thousand-nodes` | Collapsed with controls off. With them on it lost 94 (11), and had 313 late failures |
| 100 busy chains from seed 9700000, 69% to 90% busy | Two lost more than with controls off: 363 against 2, and 5 against 4 |

The 289,522 looked like a later regression. Alternating on one machine, 7dd8c4c2 lost 389,000, 362,000 and 369,000, and 482ba6aa 391,000, 382,000 and 354,000. So it was the machine.

## Not measured again

The time to rebuild a replica, the incidents on several hosts, the agreement of simulation and real processes, and most of `scenarios/incidents/` are no longer published.
`git show 482ba6aa:docs/benchmarks.md` has the earlier tables.

## Simulated runs

`machine-loss` with controls on breaks `shed_latency` here, although no real run did. It does not without `admission`. The cause was not traced.
The default sweep took 1,413 CPU seconds for 422 runs, against a target of 700. Its safe load with controls off is 23,900 requests/s.

### One hot key, seeds 1 to 3

```
0.4.0 hot-key: exit 0, 28s; on recovered lost 15620 (0) least 0 in 0.0s
0.5.0 hot-key: exit 0, 33s; on recovered lost 0 (0) least 0 in 0.0s
0.4.0 hot-key: exit 0, 32s; on recovered lost 15334 (0) least 0 in 0.0s
0.5.0 hot-key: exit 0, 32s; on recovered lost 0 (0) least 0 in 0.0s
0.4.0 hot-key: exit 0, 33s; on recovered lost 15768 (0) least 0 in 0.0s
0.5.0 hot-key: exit 0, 34s; on recovered lost 0 (0) least 0 in 0.0s
```

### The CPU of a simulation, seeds 1 to 3

```
0.4.0 simulation: exit 0, 58s; off collapsed lost 669363 (6947); on recovered lost 0 (0) least 0 in 0.0s
  80 CPU seconds
0.5.0 simulation: exit 0, 33s; off collapsed lost 669693 (6731); on recovered lost 0 (0) least 0 in 0.0s
  49 CPU seconds
0.4.0 simulation: exit 0, 55s; off collapsed lost 669338 (6709); on recovered lost 0 (0) least 0 in 0.0s
  77 CPU seconds
0.5.0 simulation: exit 0, 33s; off collapsed lost 670332 (6842); on recovered lost 0 (0) least 0 in 0.0s
  52 CPU seconds
0.4.0 simulation: exit 0, 54s; off collapsed lost 668882 (6797); on recovered lost 0 (0) least 0 in 0.0s
  74 CPU seconds
0.5.0 simulation: exit 0, 32s; off collapsed lost 670453 (6681); on recovered lost 0 (0) least 0 in 0.0s
  50 CPU seconds
```

### Shipped scenarios, seed 1

```
store-slowdown: exit 0, 53s; off collapsed lost 303917 (3125)
store-slowdown: exit 0, 48s; industry recovered lost 0 (0) least 0 in 0.0s
store-slowdown: exit 0, 50s; on recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 81s; off collapsed lost 520561 (5441)
surge: exit 0, 56s; industry recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 61s; on recovered lost 0 (0) least 0 in 0.0s
surge-eviction: exit 0, 83s; off collapsed lost 521198 (5442)
surge-eviction: exit 0, 63s; industry recovered lost 61799 (0) least 0 in 0.0s
surge-eviction: exit 0, 71s; on recovered lost 50419 (0) least 0 in 0.0s
cold-start: exit 0, 48s; off collapsed lost 268579 (2682)
cold-start: exit 0, 43s; industry recovered lost 135007 (0) least 16836 in 9.8s
cold-start: exit 0, 52s; on recovered lost 90400 (0) least 16836 in 6.7s
bookings-overload: exit 0, 33s; off collapsed lost 24653 (24653)
bookings-overload: exit 0, 40s; industry recovered lost 12279 (12279) least 8723 in 0.0s
bookings-overload: exit 0, 24s; on recovered lost 12482 (12482) least 8723 in 0.0s
store-cpu: exit 0, 41s; off collapsed lost 208488 (104935)
store-cpu: exit 1, 26s; industry recovered lost 18708 (12636) least 0 in 0.0s fail:shed_latency=10038
store-cpu: exit 1, 27s; on recovered lost 17537 (13194) least 0 in 0.0s fail:shed_latency=20064
```

### Shipped scenarios, seed 2

```
store-slowdown: exit 0, 50s; industry recovered lost 0 (0) least 0 in 0.0s
store-slowdown: exit 0, 50s; on recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 59s; industry recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 58s; on recovered lost 0 (0) least 0 in 0.0s
surge-eviction: exit 0, 72s; industry recovered lost 61015 (0) least 0 in 0.0s
surge-eviction: exit 0, 74s; on recovered lost 50221 (0) least 0 in 0.0s
cold-start: exit 0, 50s; industry recovered lost 133670 (0) least 16848 in 9.3s
cold-start: exit 0, 45s; on recovered lost 89806 (0) least 16848 in 6.5s
bookings-overload: exit 0, 22s; industry recovered lost 11994 (11994) least 8516 in 0.0s
bookings-overload: exit 0, 20s; on recovered lost 12199 (12199) least 8516 in 0.0s
store-cpu: exit 1, 29s; industry recovered lost 17464 (12264) least 0 in 0.0s fail:shed_latency=9557
store-cpu: exit 1, 27s; on recovered lost 17478 (12978) least 0 in 0.0s fail:shed_latency=13947
```

### Shipped scenarios, seed 3

```
store-slowdown: exit 0, 21s; industry recovered lost 0 (0) least 0 in 0.0s
store-slowdown: exit 0, 24s; on recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 27s; industry recovered lost 0 (0) least 0 in 0.0s
surge: exit 0, 30s; on recovered lost 0 (0) least 0 in 0.0s
surge-eviction: exit 0, 30s; industry recovered lost 61499 (0) least 0 in 0.0s
surge-eviction: exit 0, 38s; on recovered lost 50327 (0) least 0 in 0.0s
cold-start: exit 0, 26s; industry recovered lost 134424 (0) least 16918 in 9.3s
cold-start: exit 0, 35s; on recovered lost 89739 (0) least 16918 in 6.5s
bookings-overload: exit 0, 25s; industry recovered lost 12175 (12175) least 8706 in 0.0s
bookings-overload: exit 0, 24s; on recovered lost 12402 (12402) least 8706 in 0.0s
store-cpu: exit 1, 31s; industry recovered lost 19972 (12641) least 0 in 0.0s fail:shed_latency=8277
store-cpu: exit 1, 37s; on recovered lost 16117 (12322) least 0 in 0.0s fail:shed_latency=20063
```

### Busy chains, from seed 9800000

```
65% busy: 25 incidents
  seed 9800003: broken_promise ['shed_latency'], on lost 2205, off at least 6374
  seed 9800021: broken_promise ['shed_latency'], on lost 9, off at least 5
  seed 9800008: broken_promise ['shed_latency'], on lost 3, off at least 3640
72% busy: 25 incidents
  seed 9800038: broken_promise ['shed_latency'], on lost 11262, off at least 12142
  seed 9800033: broken_promise ['shed_latency'], on lost 9352, off at least 10773
  seed 9800044: broken_promise ['shed_latency'], on lost 1430, off at least 2871
  seed 9800029: broken_promise ['shed_latency'], on lost 953, off at least 2520
  seed 9800042: broken_promise ['shed_latency'], on lost 4, off at least 2969
  seed 9800041: broken_promise ['shed_latency'], on lost 0, off at least 0
  seed 9800032: loss [], on lost 56, off at least 46
78% busy: 25 incidents
  seed 9800070: broken_promise ['shed_latency'], on lost 12062, off at least 12073
  seed 9800054: broken_promise ['shed_latency'], on lost 17, off at least 717
  seed 9800066: broken_promise ['shed_latency'], on lost 5, off at least 268
  seed 9800060: broken_promise ['shed_latency'], on lost 0, off at least 0
  seed 9800068: broken_promise ['shed_latency'], on lost 0, off at least 0
85% busy: 25 incidents
  seed 9800084: broken_promise ['shed_latency'], on lost 4175, off at least 5201
  seed 9800086: broken_promise ['shed_latency'], on lost 3695, off at least 5823
  seed 9800079: broken_promise ['shed_latency'], on lost 376, off at least 514
  seed 9800075: broken_promise ['shed_latency'], on lost 36, off at least 126
  seed 9800088: broken_promise ['shed_latency'], on lost 24, off at least 499
  seed 9800090: broken_promise ['shed_latency'], on lost 0, off at least 0
  seed 9800096: broken_promise ['shed_latency'], on lost 0, off at least 0
  seed 9800095: loss [], on lost 62, off at least 61
```

### Without each control

```
store-slowdown-eviction: exit 0, 36s; on recovered lost 13991 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 36s; on-without-deadlines recovered lost 13836 (3) least 1025 in 0.0s
store-slowdown-eviction: exit 1, 45s; on-without-admission recovered lost 15603 (1376) least 1025 in 0.0s fail:shed_latency=4693
store-slowdown-eviction: exit 0, 37s; on-without-priority recovered lost 14248 (595) least 1025 in 0.0s
store-slowdown-eviction: exit 1, 39s; on-without-retry-budget recovered lost 12927 (0) least 1025 in 0.0s fail:shed_latency=55541 fail:amplification
store-slowdown-eviction: exit 0, 42s; on-without-coalescing recovered lost 14083 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 41s; on-without-refill-pacing recovered lost 13981 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 38s; on-without-failover recovered lost 14004 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 36s; on-without-deferred-expiry recovered lost 14256 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 32s; on-without-near-cache recovered lost 14213 (0) least 1025 in 0.0s
store-slowdown-eviction: exit 0, 38s; on-without-edge-cache recovered lost 14548 (1) least 1025 in 0.0s
cold-cache: exit 0, 36s; on recovered lost 3789 (0) least 0 in 0.0s
cold-cache: exit 0, 27s; on-without-deadlines recovered lost 4493 (0) least 0 in 0.0s
cold-cache: exit 1, 45s; on-without-admission recovered lost 71820 (4300) least 0 in 12.2s fail:shed_latency=227746
cold-cache: exit 0, 36s; on-without-priority recovered lost 3897 (14) least 0 in 0.0s
cold-cache: exit 1, 33s; on-without-retry-budget recovered lost 3826 (0) least 0 in 0.0s fail:shed_latency=2568
cold-cache: exit 0, 34s; on-without-coalescing recovered lost 4683 (0) least 0 in 0.0s
cold-cache: exit 0, 35s; on-without-refill-pacing recovered lost 3788 (0) least 0 in 0.0s
cold-cache: exit 0, 32s; on-without-failover recovered lost 14000 (0) least 0 in 0.0s
cold-cache: exit 0, 32s; on-without-deferred-expiry recovered lost 17434 (0) least 0 in 0.0s
cold-cache: exit 0, 32s; on-without-near-cache recovered lost 51357 (0) least 0 in 0.0s
cold-cache: exit 0, 33s; on-without-edge-cache recovered lost 4309 (0) least 0 in 0.0s
machine-loss: exit 1, 50s; on recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2867
machine-loss: exit 1, 47s; on-without-deadlines recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2868
machine-loss: exit 0, 42s; on-without-admission recovered lost 0 (0) least 0 in 0.0s
machine-loss: exit 1, 46s; on-without-priority recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2863
machine-loss: exit 1, 46s; on-without-retry-budget recovered lost 119991 (1070) least 0 in 0.7s fail:shed_latency=108245
machine-loss: exit 1, 44s; on-without-coalescing recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2859
machine-loss: exit 1, 41s; on-without-refill-pacing recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2866
machine-loss: exit 1, 48s; on-without-failover recovered lost 147670 (1915) least 0 in 0.7s fail:shed_latency=188360
machine-loss: exit 1, 46s; on-without-deferred-expiry recovered lost 122 (122) least 0 in 0.0s fail:shed_latency=2869
machine-loss: exit 1, 46s; on-without-near-cache recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2850
machine-loss: exit 1, 42s; on-without-edge-cache recovered lost 0 (0) least 0 in 0.0s fail:shed_latency=2890
```

### People and bots

```
bots industry seed 21: recovered; people lost 1 of 27547; 237 purchases/s
bots industry seed 22: recovered; people lost 1 of 27615; 237 purchases/s
bots industry seed 23: recovered; people lost 0 of 27797; 238 purchases/s
bots on seed 21: recovered; people lost 0 of 27547; 237 purchases/s
bots on seed 22: recovered; people lost 0 of 27615; 236 purchases/s
bots on seed 23: recovered; people lost 0 of 27797; 237 purchases/s
bots on-with-waiting-room seed 21: recovered; people lost 0 of 27547, 1764 waited (p99 3 s); 237 purchases/s
bots on-with-waiting-room seed 22: recovered; people lost 0 of 27615, 1475 waited (p99 2 s); 236 purchases/s
bots on-with-waiting-room seed 23: recovered; people lost 0 of 27797, 1555 waited (p99 3 s); 237 purchases/s
bots on-without-fairness seed 21: recovered; people lost 3951 of 27547; 19 purchases/s
bots on-without-fairness seed 22: recovered; people lost 3889 of 27615; 21 purchases/s
bots on-without-fairness seed 23: recovered; people lost 3955 of 27797; 21 purchases/s
crowd industry seed 21: recovered; people lost 33990 of 189688; 444 purchases/s
crowd industry seed 22: recovered; people lost 34189 of 189555; 445 purchases/s
crowd industry seed 23: recovered; people lost 33897 of 189262; 445 purchases/s
crowd on seed 21: recovered; people lost 31311 of 189688; 484 purchases/s
crowd on seed 22: recovered; people lost 31547 of 189555; 484 purchases/s
crowd on seed 23: recovered; people lost 31280 of 189262; 483 purchases/s
crowd on-with-waiting-room seed 21: recovered; people lost 0 of 189688, 93507 waited (p99 67 s); 468 purchases/s
crowd on-with-waiting-room seed 22: recovered; people lost 0 of 189555, 94258 waited (p99 68 s); 471 purchases/s
crowd on-with-waiting-room seed 23: recovered; people lost 0 of 189262, 94035 waited (p99 68 s); 472 purchases/s
crowd on-without-fairness seed 21: recovered; people lost 31311 of 189688; 484 purchases/s
crowd on-without-fairness seed 22: recovered; people lost 31547 of 189555; 484 purchases/s
crowd on-without-fairness seed 23: recovered; people lost 31280 of 189262; 483 purchases/s
many-bots industry seed 21: recovered; people lost 3745 of 27547; 31 purchases/s
many-bots industry seed 22: recovered; people lost 3734 of 27615; 30 purchases/s
many-bots industry seed 23: recovered; people lost 3783 of 27797; 30 purchases/s
many-bots on seed 21: recovered; people lost 3851 of 27547; 25 purchases/s
many-bots on seed 22: recovered; people lost 3797 of 27615; 26 purchases/s
many-bots on seed 23: recovered; people lost 3872 of 27797; 25 purchases/s
many-bots on-with-waiting-room seed 21: recovered; people lost 0 of 27547, 6253 waited (p99 19 s); 147 purchases/s
many-bots on-with-waiting-room seed 22: recovered; people lost 0 of 27615, 6616 waited (p99 20 s); 138 purchases/s
many-bots on-with-waiting-room seed 23: recovered; people lost 0 of 27797, 6610 waited (p99 20 s); 141 purchases/s
many-bots on-without-fairness seed 21: recovered; people lost 3951 of 27547; 19 purchases/s
many-bots on-without-fairness seed 22: recovered; people lost 3889 of 27615; 21 purchases/s
many-bots on-without-fairness seed 23: recovered; people lost 3955 of 27797; 21 purchases/s
rotating-bots industry seed 21: recovered; people lost 3984 of 27547; 19 purchases/s
rotating-bots industry seed 22: recovered; people lost 3950 of 27615; 19 purchases/s
rotating-bots industry seed 23: recovered; people lost 3981 of 27797; 20 purchases/s
rotating-bots on seed 21: recovered; people lost 3951 of 27547; 19 purchases/s
rotating-bots on seed 22: recovered; people lost 3889 of 27615; 21 purchases/s
rotating-bots on seed 23: recovered; people lost 3955 of 27797; 21 purchases/s
rotating-bots on-with-waiting-room seed 21: recovered; people lost 0 of 27547, 5122 waited (p99 1 s); 224 purchases/s
rotating-bots on-with-waiting-room seed 22: recovered; people lost 0 of 27615, 5196 waited (p99 1 s); 223 purchases/s
rotating-bots on-with-waiting-room seed 23: recovered; people lost 0 of 27797, 5255 waited (p99 1 s); 227 purchases/s
rotating-bots on-without-fairness seed 21: recovered; people lost 3951 of 27547; 19 purchases/s
rotating-bots on-without-fairness seed 22: recovered; people lost 3889 of 27615; 21 purchases/s
rotating-bots on-without-fairness seed 23: recovered; people lost 3955 of 27797; 21 purchases/s
shared-address industry seed 21: invalid; people lost 0 of 24634; office lost 2838 of 2843; 213 purchases/s; goodput before the trigger was 94.61%, under 99%
shared-address industry seed 22: invalid; people lost 0 of 24817; office lost 2807 of 2811; 210 purchases/s; goodput before the trigger was 94.45%, under 99%
shared-address industry seed 23: invalid; people lost 0 of 25015; office lost 2791 of 2795; 213 purchases/s; goodput before the trigger was 94.41%, under 99%
shared-address on seed 21: recovered; people lost 0 of 24634; office lost 400 of 2843; 215 purchases/s
shared-address on seed 22: recovered; people lost 0 of 24817; office lost 355 of 2811; 216 purchases/s
shared-address on seed 23: recovered; people lost 0 of 25015; office lost 381 of 2795; 218 purchases/s
shared-address on-with-waiting-room seed 21: recovered; people lost 0 of 24634, 1490 waited (p99 2 s); office lost 398 of 2843, 12 waited (p99 4 s); 215 purchases/s
shared-address on-with-waiting-room seed 22: recovered; people lost 0 of 24817, 1424 waited (p99 2 s); office lost 369 of 2811, 22 waited (p99 4 s); 215 purchases/s
shared-address on-with-waiting-room seed 23: recovered; people lost 0 of 25015, 1316 waited (p99 3 s); office lost 421 of 2795, 25 waited (p99 4 s); 216 purchases/s
shared-address on-without-fairness seed 21: recovered; people lost 3547 of 24634; office lost 399 of 2843; 21 purchases/s
shared-address on-without-fairness seed 22: recovered; people lost 3484 of 24817; office lost 401 of 2811; 22 purchases/s
shared-address on-without-fairness seed 23: recovered; people lost 3565 of 25015; office lost 424 of 2795; 19 purchases/s
```

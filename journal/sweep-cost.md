# Fewer runs in a sweep

## Problem

`sweep cache-restart` took over 3,600 CPU seconds, and the aim was 700 with the same boundaries. All times here are from a virtual AMD EPYC whose other cores were busy.

A stable run at a fifth of the size costs about 1.1 s for its idle nodes, and 6 to 10 µs for each request. A collapse costs 4 to 8 s if it stops early, and 20 to 30 s if it is complete.
The cost was in four places: the 4% steps over the whole stable side, three seeds at every point, complete collapses that no stated boundary needed, and the hidden capacity, each of whose runs holds a collapse.

## Changes

The counts follow from the search itself, and the seconds from one sweep with controls off that logged each run's CPU.

| change | gain by itself | what it gives up |
|---|---|---|
| Equal steps of 4% on the stable side. Bisection to "at most 4%" had ended at 2.1% | Half of those points | Nothing that was promised |
| One seed at a point, in rotation. All seeds only next to a failure, and within 15% of a stated boundary | Nearly two thirds of the runs | A range far from the boundary in which only some seeds fail can be missed. `--all-seeds` runs them all |
| One failed seed decides a point, and bisection continues with that seed | Two thirds of the collapses | `regions_by_seed` of a failed point is shorter |
| Complete collapses only for stated boundaries, with one seed | 3 collapses for each other row, and 2 for each stated boundary | Other rows rest on early stops, which err towards `vulnerable` |
| Without a stable point, complete only the two ends of the axis | 6 collapses, about 130 s | The same, for the points between two complete collapses |
| The hidden capacity is resolved to 0.1% of the scenario's load | The search had spent 17 runs and 420 s between 25 and 64 requests/s, of 45,000 | A hidden capacity under 2.5% of the load has under 4% precision |

## Result

The default map took 997 CPU seconds and 222 runs with controls off, and 1,398 s and 200 runs with controls on, one sweep each. So the aim of 700 s is missed by a factor of 3.4.
The earlier search was not run in full on this host. The last two changes, with the recalibration and huge pages, took controls off from 1,716 s to 997.

With controls off the safe load is between 23,900 and 24,400 requests/s. `--all-seeds` on an axis from 19,000 to 27,000, whose points differ, gave 23,600 to 24,100. With controls on the whole axis is stable,
and that is now most of the cost: about 130 complete runs of up to 1.7 million requests each.

## Not done

| option | why not |
|---|---|
| Sample the stable side only down to half of the boundary | It would save about 85 runs for each control set. But chains that collapse at a low load and recover at a higher one exist: see [cpu-margin.md](cpu-margin.md#against-real-processes) |
| Stop a recovered run early | It gave a wrong safe load: see [sweep.md](sweep.md#no-early-stop-for-a-recovery) |
| Simulate the 20 s before the trigger once for all rows | A running simulation is a graph of Java objects and closures, which cannot be copied |
| The parallel collector in place of G1 | One small sweep with three jobs took 124 CPU seconds against 126, with 2.6 GiB against 1.8 |

## What no sweep can find

Whether a point recovers is not monotonic in the load or the seed, and only a run shows it. So for any finite set of runs, a chain that fails between two of them, or for another seed, gives the same map as a safe one.
More runs move that limit and do not remove it: `--all-seeds` more than doubles a sweep of 2,400 CPU seconds, to find a range of 4% for one seed where the rotation finds one of 12%. It stays an option.
`SweepTest` has an expected failure for each of the two misses.

# A seeded stream for each group of keys

## Problem

Every generator draws the whole arrival stream and discards the others' part, at 105 ns per arrival and generator. With 33 generators that is 3.5 µs per request, as much as sending it.
The hash that divides the keys is also uneven: the first of 20 generators got 1.23 times its share, and the first of 40 got 1.45 times.

## Design

- **Key groups.** Trains and days are each cut into ranges that grow geometrically, which gives up to about 2,000 groups. They depend only on the inventory. A key within a group is sampled from the existing cumulative table, between the bounds of its range.
- **Sources.** Each component of the load (the workload, a release, a hot train, a skewed surge) has a Poisson source for each group. A group with over 1/1,024 of the load has several, so that event loops can share one key.
- **Blocks.** Arrivals are drawn on the axis of the integrated rate, 4,096 expected ones at a time. Each source draws a count and uniform positions, and one sort merges them. That needs no logarithm and no heap.
- **Generators** get groups by greedy balancing. The union of their arrivals is identical for any number of generators and loops, and the arrivals before a fault do not depend on it.

| option, none of them built | why not |
|---|---|
| Partitions by a hash of the key | Each needs its own table for each skew and mix, as large as the key space |
| Partitions by train | The most popular train alone has 6% of the load |
| A heap of the sources' next arrivals | About ten unpredictable branches and a logarithm per arrival |

## Gain

One run each, by the method of [generator-request-path.md](generator-request-path.md), with the old request path.

| one generator of | one stream | key groups |
|---|---|---|
| 20, at 1,000,000/s in total, answered | 61,600/s, 9.1 µs, 4,027 B | 50,100/s, 7.7 µs, 2,887 B |
| 40, at the same total, every attempt times out | 36,200/s on two loops, 33 µs, 9,897 B | 25,000/s, 23 µs, 5,930 B |

With the new request path, and with the timer queues of the same commit. The figures for one stream are the range of three or four runs, and the others are one run.

| one generator of | one stream | key groups and timer queues |
|---|---|---|
| 10, answered | 110,000/s, 4.6 to 5.4 µs, 1,850 B | 100,000/s, 4.1 µs, 1,170 B |
| 20, every attempt times out | 61,000/s, 14 to 20 µs, 3,600 B | 50,000/s, 12 µs, 2,090 B |
| The same with twice the heap, one run | 62,600/s, 13 µs | 50,200/s, 9.3 µs |

## Why it was held back at first

The distributions are the same, but every seeded simulation has other draws, and several tests pass only with the draws that they have. A test's seed and limit are never changed, so the system had to be fixed.
These failed with the new streams, before the last calibration of the CPU costs. `IncidentsTest`, `BrokenPromisesTest` and `ChainRandomFaultsTest` were not run to their end.

| test | result |
|---|---|
| `AvoidableLossTest.slowLinkAfterARiseInTheRateLosesNoBooking` | 1,866 lost in place of 0 |
| `SteadyStartTest.coldCacheLosesAsMuchEarlyAsLate`, both cases | 20% and 21% apart, with a limit of 15% |
| `AdvertisedCapacityTest.isAtMostTheAnsweredRateOfAGatewayWithSpareWorkersAndNoSpareCpu` | 4,180 with a limit of 4,149 |
| `ControlSwitchesTest.switchingAnyControlButNearCacheChangesTheLoadOnTheStore` | Fails for `priority` |
| `StoreIncidentsTest.losesNothingWhileCommitsFitInTimeout`, slow disk | Loses requests with 13 of 24 seeds, and with 17 of 24 under the old stream |

`CacheFaultsTest.shedReadWaitsForOnlyOneLookupOfASlowCacheNode` failed too. Its scenario broke `shed_latency` with 10 of 24 seeds under the old stream and 11 under the new, so the default seed had hidden a defect.
After the bound on store attempts was rewritten, it broke with none of 40.

## Putting them to use

With the streams and a finer poll of the drain, 11 of the testbed's 1,399 tests failed, and only four of them were among those above. Any change of timing redraws which tests pass by chance, so waiting until those five passed would not have helped.
The streams went in first, and each failure was then measured over 20 or more seeds and fixed in the system where it showed a defect. For example, the slow disk lost requests with 14 of 24 seeds, and with none of 60 after its fix.

`SteadyStartTest.coldCacheLosesAsMuchEarlyAsLate` showed none. Over eight seeds an early fault loses 1,547 requests and a late one 1,520, and single differences scatter by 9%, so a limit of 15% on one seed fails by chance.
It now adds up five seeds, with a limit of 10%.

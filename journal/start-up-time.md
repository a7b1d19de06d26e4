# The time before the warm-up, and the preload

## Problem

`national-release` on 24 machines spent 7.8 s on its launch, 49.6 and 26.8 s on its two starts, and 2 to 4 s on each preload. The machines were three quarters idle, and waited for the first load host's runner.

The limit of a start is that of its slowest process, since all start at once: about 2 s for a gateway or a generator. A preload must write a few hundred thousand rows and collect the heap, which takes 0.5 s.

## Where it went

A small program called the runner's code with the full parameters, on four cores of a busy machine.

| work of the first load host | CPU seconds |
|---|--:|
| Sampling the cache tier: 12.8 million journeys, and the replay of six million keys | 28 to 30 |
| The least possible loss's model, with the uncommon keys | 0.7 |
| The count of one generator's loops | 0.8 |
| The run's description, the relapse delay and the cache model | Under 0.1 |

That host sampled all twelve cache nodes to tell the checker which keys none of them holds. They have room for every key, so the answer did not depend on the sample.
A host with nodes sampled six of them for 21 s, since its edge and near caches copy the entries of two cells. Every host waited for its sample before the warm-up, which does not use it.

## Changes

Times are of three alternating pairs unless stated, on shared cores.

| change | what it gains by itself |
|---|---|
| The first load host samples only cache nodes that evict | That host: 26 to 28 s become 0.2 s, and 1.0 GiB become 0.3 |
| Journeys are drawn by segments of trains, whose tables fit a core's cache. Segments and nodes run in parallel. A journey's length is no longer recomputed for each rider | A host with nodes: 19 s become 4.9 to 5.7 s, and 21 CPU seconds 12 to 14. With controls off, one pair: 7.0 s become 2.2 |
| Only the preload waits for the sample, and its commands are encoded beforehand | Those 5 s overlap the start and the warm-up. `million-requests` no longer encodes for 0.8 to 1.1 s during its preload |
| Lists of numbers are sent as differences, and restored without boxing | A gateway of `million-requests`, two runs each: 36 MB become 11, and 2.0 to 2.2 s become 1.2 to 1.5. Other nodes gain nothing |
| The hosts' key is derived once, and not five times | The launch: 2.5 to 2.6 s become 1.7 to 1.9 |
| A large key group's load in each cell is estimated from the cell's share of the hashes | One pass over the keys took 0.3 s. The runner made one for each generator before it started it, and each generator two more |

The sampled states are the same as before. Their hashes agreed for all cache nodes and one host of `national-release`, and for all nodes of `million-requests`. The last change gives some keys to another generator, on which no arrival depends.

The first three changes took the starts on 24 machines to 8.6 and 7.1 s, and the preloads to 2.2 and 1.9 s. With the others, on other machines, the launch took 3.3 s, the starts 5.9 and 5.0 s, and the preloads 2.2 and 1.8 s. Each is one run.

## Starting during the previous check

On 24 machines a check took 7.6 s, in which the hosts with nodes were 97% idle and the load hosts 71%. Two ways to overlap it with the next start were built at the same time, and they hide the same seconds.

The product [finishes the check in the background](after-the-measured-period.md#overlap). The other way is the commit "Try to start the next run's processes before the check". It starts the processes early, and leaves the hosts' agreements in their order.
So a reporter that is lost still has a successor: a host that was killed during the check left the finished run's verdict. But it must end the processes and delete their directory if the next run cannot be joined.
The two were not compared on real machines. The first had already landed, so it stayed.

## Tried or considered

| option | outcome |
|---|---|
| The nodes' class archive for generators too | No gain: 4.2 to 4.5 CPU seconds with it, and 4.2 to 4.6 without |
| A random sequence for each key, so that a host samples only the keys that it copies | Not built. It changes every seeded simulation, and the copied keys are the ones with the most reads to replay |
| Keeping the cache tier's sample for the second run | Not built. Its 2 s are hidden behind that run's start |
| Gathering the cached keys from the hosts | Not built. It helps only caches that evict, whose sample is now hidden too |
| Touching a generator's heap from a background thread | Not built. Only large allocations can do that in Java, and they would start the marking cycles that [its collector](million-requests.md) is tuned to avoid |

I first wrote a compact JSON form of the preload, and then found that the nodes' pipe has a binary codec, which ignored it.

## What stands in the way

On those machines a generator's JVM touches its heap of 650 MiB on one thread before it runs. That took 2 to 3.5 s in the first run, where the hypervisor must supply each page, and 1.3 s in the second. Loading classes and drawing the journeys in progress then take 2 s more.
The preload is mostly the nodes' own work: restoring up to a million counts or half a million rows, a full collection, three barriers and the 200 ms of notice before time zero.

## Tests

`RecentReadsTest`, `OwnedKeysTest`, `CachePreloadTest.findsTheUncachedKeysBySamplingOnlyNodesThatEvict` and `RecordLineCodecTest.encodesSortedNumbersInAboutOneByteEach`.

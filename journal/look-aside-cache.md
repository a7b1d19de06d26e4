# Moving the cache controls into the library

## Problem

Deferred expiry and the fallback gave most of the chain's gain, and existed only in the booking tier. The library's
coalescer ran a shared load in its first caller's context, so a 50 ms caller failed a 10 s caller. One class had to serve
both a blocking service on Redis and a single event loop in a deterministic simulation.

## Choices

| question | choice | alternative |
|---|---|---|
| Callbacks or stages | `CompletionStage`, which Redis clients return. Results are read with `handle`, since `whenComplete` builds a stack trace for each failure | Callbacks would need an adapter in every user's code |
| How a fill is dated | `put` takes an age. The chain's adapter turns it into the cache node's clock, from the token of that node's latest miss | A closure in each miss, as with Memcached's leases, would make every store implement leases |
| Who judges freshness | The cache; a store only reports a proven age | Then Redis, Caffeine and a change feed need no code for the bound |
| A slow refresh | The caller gets the expired entry after at most 100 ms, and the refresh continues | Before, the refresh was abandoned, and its query wasted |
| The fallback's lifetime | It stays, within its size | It was dropped after two idle TTLs to stop its polls, which relays made unnecessary |

## The measured backlog

A database reports no backlog, so the caller estimates it by Little's law. The first version let the unloaded latency
rise by an eighth of each sample. After a server became 100 times slower with no queue, it settled at five calls in
flight, one more than counts as unloaded, and withheld 1,673 of 2,000 calls at 30% utilization. It now rises up to
fourfold per sample. It also withheld 439 calls while a 300 ms server warmed up, having taken the first interval for
typical.

## The move alone

Simulated at full scale with an 8 s recovery window, lost requests before and after, for the seed of three that differs most:

| scenario | controls | before | after |
|---|---|--:|--:|
| `cache-restart`, `store-slowdown`, `leader-failover`; `surge` (two seeds) | `on` | 0 | 0 |
| `cold-cache` | `on` | 89,239 | 89,150 |
| `bookings-overload` | `on` | 12,586 | 12,586 |
| `store-slowdown` with misses from eviction | `on` | 14,708 | 14,716 |
| `store-slowdown` | `off` | 979,002 | 979,002 |
| `cold-cache` | without `failover` | 269,676 | 265,705 |
| `store-slowdown` | without `deferred-expiry` | 20,906 | 20,991 |
| `surge` | without `deferred-expiry` | 49,109 | 49,232 |
| `cache-restart` | without both | 5,519 | 5,279 |

## Wrong values

A deleted row was served until `maxStaleness`, since a failed refresh and an absent row were the same event. The fallback
wrote old copies back after a `DEL`, and an expired fallback entry beat a fresher one in the main store.

Choosing the fresher of two stores was not enough: a lost write, or another instance's slow load, puts an older value in the
main store itself. So each key has a *floor*, the earliest date that an entry may have. Invalidations and returned values
raise it. Lookups and stores check it, and reads share a load only if they have the same floor. Invalidations are kept
exactly, in two generations; a hashed table was rejected, since at 10,000 writes/s its collisions would end every entry
within seconds. `CacheModelTest` checks two instances against a model of the rows.

## Shedding without evidence

The estimate above shed 39 of 50 cold keys from an idle pool: it multiplied the burst by an interval measured on sequential
calls. It now needs evidence first, 32 consecutive slow calls in *start* order. Latencies in the order of completion cannot
give it, since the tail of any burst looks like a queue. `HealthyLoadTest`, run with 2,000 random sources of 1 ms to 30 s
and up to 2,000 concurrent loads:

| unloaded latency | sources with a shed load |
|---|--:|
| From the first call to end; lowered to the mean of probes | 6 |
| From four calls; lowered to twice the mean of probes | 2 |

Those two have exponential latencies, and lost 53 and 434 of 4,000 loads. The likely cause is a first sample that is fast by chance.

A search of 6,000 further sources found one such case, whose first call took under a thousandth of the mean. The unloaded latency now always
needs four calls, and none of the 2,000 sheds over 0.1%.

## Which failures keep an expired entry

At first every exception but `NoSuchElementException` did, unless `absentOn` named it. So a loader on Spring's `JdbcClient` served a deleted row by
default. Removing the entry on every failure would end the bridge over an outage. Now only known transient failures keep it, and `staleOn` adds
others: a missing setting costs availability, not a wrong answer. The chain's loaders fail only with `ShedException`.

## Floors that were forgotten

The floors of returned values were in a direct-mapped table, and a collision forgot one. `CacheModelTest` passed only because its three keys had
different slots; with equal hash codes it fails at once.

| option | cost |
|---|---|
| A colliding key inherits the slot's floor | Two busy keys in one slot end each other's entries at every load. Not built |
| An exact map for `maxStaleness` | Unbounded memory. Not built |
| **Exact in two generations; an evicted key gets the latest evicted floor** | Beyond `maxTrackedKeyCount`, keys that were not read lately are loaded again |

That is the structure that invalidations already had, so both now use `FloorTable`. The model test also runs with room for two to five keys.

`get` without a deadline and without coalescing waited forever for a loader that hung. It now ends at `loadTimeout`.

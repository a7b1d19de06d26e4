# Freshness as a point in time

## Problem

A seat map carried an *age*. `Endpoint` fixed it at one clock reading, and the table that stored the map subtracted it from a
later one. A pause between the two was lost: a booking node that was stopped there for 5 s answered with a sold seat shown
free and `age_ms` 209. `RemoteCacheStore`, `AvailabilityCache`, `CaffeineCacheStore` and `KeyValueCacheStore` did the same. The
simulation could not find it, since it paused a node only between tasks.

## Options

| option | result |
|---|---|
| Keep ages, and pass the clock reading along with each | Not built. Every new holder could repeat the mistake |
| Ages on the wire, converted by the client against the send time of each pending call | Not built. Two conversions for each hop, and a field in every pending call |
| Points in time everywhere; the server shifts a reply by the request's send time less its own receive time | Chosen. The request already carried the caller's clock, so the client stack knows nothing of freshness |

The request was sent before the server read its clock, so a shifted time is never later than the true one. `SeatSnapshot`,
`CacheEntry` and relayed feed proofs have no field for an age. The gateway computes the only one, for the rider, who adds
its own round trip. `KeyValueCacheStore` must convert between two clocks; it reads them in the order in which a pause makes
the entry older.

Deadlines were checked for the same pattern. `RpcClient` bounds a frame's timeout by the deadline's expiry, and
`RpcServer` counts a pause as transit time. `LoadContexts` had the pattern, and now reads its clock first. A timer that is
set from a remaining time still fires late after a pause, which costs time and no correctness.

## Finding it in the simulation

`SimulatedNode.pauseBeforeReading` stops a task before its n-th next clock reading.

| test | code with ages | points in time |
|---|--:|--:|
| Random faults with 12 pauses of up to 2.5 s, 200 seeds | 0 violations | not run |
| Random faults with 200 pauses, most under 200 ms, 200 seeds | 5 seeds violate staleness | 0 |
| `PausedReadTest`: 5 s before each of 80 readings of a booking node | 6 | 0 |
| The same for a cache node | 6 | 0 |

The wrong guess was that a pause must exceed the staleness bound. The checker holds each reply to its own `age_ms`, so
many short pauses find more than a few long ones.

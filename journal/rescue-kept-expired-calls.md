# A rescue did not stop the expired requests that a node had accepted

[rescue.md](rescue.md) saw it on real hosts after five minutes of `retry-storm`. A model reproduced it in simulation, with a booking node at 0.08 cores.

## Cause

A switch replaces a gateway's or booking node's service, and the old one finishes its requests under the old controls. Without `deadlines` it sent each of them to the store,
however long ago its rider had left.

## Fix

The old service asks the node's present controls before each call, and drops an expired one. Runs without a switch do not change.

| switch after | before | after |
|---|---|---|
| 175 s of collapse | Not recovered within 10 s | Recovered in 3.6 s, with every promise kept |
| 145 s | 1.35 store attempts per request | 0.38 |

Both are tests in `BrokenPromisesTest`. Before the event loop's admission changed too, a switch after 125 s still gave 2.01 with this fix, against 2.66 without; that was not traced.
The case was not repeated on real processes.

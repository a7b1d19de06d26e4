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

## On real processes

The scenario of those tests, with the booking node at 0.12 cores and everything on one core, was switched after 170 s of collapse. It recovered in 7.7 s and passed all six promises. 0.3.0 needed over 10 s, in a run that was
invalid, since the core was full at its start. A run with the switch at 125 s was invalid for the same reason. The five minutes on six hosts were not repeated.

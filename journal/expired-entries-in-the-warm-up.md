# The warm-up never met an expired entry

## Problem

From a million requests/s on, a run could lose requests in its first second. In a run of `million-requests` that lost none there, the booking nodes used 4.4 cores in the first second and 2.8 from the second on. With controls off there was no such difference.

## Cause

Nearly every miss of a run finds an expired entry, which controls on refresh. The warm-up starts with empty caches and is shorter than the TTL, so that path first ran at time zero, at its full rate, in the interpreter.

## Fix

Before each step with a fast store and less than the full rate, the nodes end the TTL of all their entries. A simulation has no such step, and does not change.

A slice has one node of each tier at 103,500 requests/s, on four cores of a busy host. These are the booking node's figures.

| | before | after |
|---|--:|--:|
| Methods that C1 and C2 compile in the first 2 s, one run | 87 and 51 | 43 and 14 |
| Cores in the first second, four runs | 0.37, 0.46, 0.46, 0.47 | 0.34, 0.37, 0.39, 0.43 |
| Cores in the fifth second | 0.22 to 0.33 | 0.21 to 0.31 |

No run of either build lost a request, so the slice shows less work and not less loss. What is still compiled is the code of bookings and polls, which runs too rarely to reach C2's threshold in any short warm-up.

On several machines the first seconds had a second cause, [lookups that went to the store too](store-load-with-stalls.md). With both changes, a run on 24 machines still lost 404 bookings in its first 2.6 s.
One leader's host lost half of its CPU throughout that run. In the first 2 s that leader shed about 10,000 queries, and the other three under 150 each.

| option, not built | why not |
|---|---|
| A short TTL during the warm-up | A change of settings replaces the booking service, and a control must not know the shadow trains |
| A second preload, of shadow trains | It takes a second or more at this size |
| Expiring entries before the step at the full rate too | Its refills would look like an overload, and the step would be repeated |

## Tests

`WarmUpTest.entriesExpireOnlyBeforeAStepWithRoomForTheRefills` and `AvailabilityCacheTest.keepsTheEntriesThatItIsToldToExpire`.

# Doomed bookings

## Problem

One train of 600 seats gets 2,100 bookings/s on a shard that serves 1,000. Release 0.1.0 lost 14,964 requests in 10 s.
A cached seat map proves that the train is full, but not that a booking is doomed: it may be the resend of one that succeeded.

## Options

| option | verdict |
|---|---|
| The leader answers conflicts from its ledger without a service time | Not built. It gives controls on a faster store than controls off |
| The booking node answers first attempts from its seat map | Not built. A rider's resend need not be marked, and would get a wrong conflict |
| **A conflict on a sold-out train carries the hashes of its booking ids** | Chosen. The set is final, so the answers are exact, and it costs the one query that brought it |

Simulated, five seeds lose 336 to 578 requests, all of them shed bookings. A taken seat on a train that is not yet full
still costs a query, because its booking ids can still change.

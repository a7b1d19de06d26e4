# Two overloaded pools share one limit

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model in simulation, and open. One route has 2 connections for 660 requests/s, and another 14 for 72 requests/s. With both at twice their capacity, the first answers 660/s and the second 16/s.

**Cause.** A gate has one limit, and gives its overloaded routes equal shares. It settled at 5, where the slow route alone needs 14.

**A failed attempt.** The fast route supplies nine in ten samples of a trial. So a route that was being shed could veto a lower limit if its own latency did not rise. Over six seeds, the slow route
then answered 53 to 58/s in three and 15/s in the others. But the slow route of a shared pool looks the same: that service's limit rose from 11 to 24, and its goodput fell by 11%. It was not kept.

The repair is a limit for each bottleneck, and the gate would have to learn which routes share one. A [gate around each pool](../docs/library.md#a-database-or-any-call) gives each its own limit.

**Test.** `SeparatePoolsTest`, expected to fail.

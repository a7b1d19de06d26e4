# Delayed requests at a database's gate

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

A model tester suspected both bugs from the code. Both are open.

## Critical requests are shed

A request over 20 ms old may wait almost as long as a critical one. In a simulation at twice the capacity, 25 ms of earlier work raises the critical requests' sheds from 0.2% to 38%
(`DelayedRequestTest.delayedCriticalRequestsAreNotShedInAnOverloadOfOthers`, expected to fail).

**Attempts.** Without that rule they stay at 0.2%. But it also prefers a request's second query to another's first: of 4,841 requests with two queries, 473 were answered instead of 2,364
(`requestsWithTwoQueriesKeepTheirGoodputInAnOverload`). Shedding old requests only while they displace critical ones kept that goodput, but still shed 15% of the critical ones.

## A long export is shed on an idle server

Its deadline passes while its caller still reads, and its next query is refused (`HiddenShedTest.exportThatOutlastsItsTimeoutIsCompleteOnAnIdleServer`, expected to fail).
The gate sees the same expired context as that of a caller who has left, whose work it must refuse. An attempt exempted the queries of a committed response. The test then passed, but every handler that had flushed
was beyond shedding, even past its deadline, so it was not kept. An `exempt` route avoids it (`exemptExportMayOutlastItsTimeout`).

# A fast route was shed after one slow request

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. A route's first request took 300 ms. While a critical route was overloaded, all 587 of its later, fast requests were shed.

**Cause.** Priorities across routes spare a route by its mean service time. A shed route gets no sample that could correct that mean.

**Fix.** The rule takes the lower of the means before and after the latest completion. It also admits a request once the route has started none for 5 s.

**Test.** `RoutePriorityTest.fastRouteRecoversFromSlowRequests`.

**Cost.** Each route of a lower priority takes a worker once in 5 s. After several slow requests, a fast route is shed until that probe. Speed was not measured.

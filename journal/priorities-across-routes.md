# A background route was shed last

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. At twice a pool's capacity, a background route at 5/s lost 6% of its requests, and a normal or critical route 52%.

**Cause.** Each route's share of the workers is rounded up to one, and each route shed by its own queue. A small route never filled that.
The same held for a normal route beside a critical one, and for two ranks.

**Fix.** A request is shed while another route has waiters and a queue that is full for a higher priority. As within a route, only an overload at
the request's own timeout or a longer one counts. A route that is ten times faster is not in the same queue, so it sheds only background work.

**Test.** `RoutePriorityTest.shedsASmallRouteOfLowerPriorityFirst`. The same class covers critical misses among normal hits and misses,
which the paired `CostRatioEstimator` had repaired: 3% shed on a real server, against 65% to 81%.

**Cost.** A gate has one limit. While critical work is shed, a normal route of similar latency is shed too, even if it uses another resource. Speed was not measured.

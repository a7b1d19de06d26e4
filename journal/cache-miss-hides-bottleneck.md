# A route whose requests all missed the cache got no limit

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model in simulation. Each request blocked in `LookAsideCache.get`, and then queried an ungated pool at twice its capacity.

**Cause.** A suspension hid the request's whole latency from the detectors. It also freed the worker at once, so one free worker admitted the whole queue.

**Fix.** The sample now leaves out only the suspended time. The request keeps its worker for as long as its route's suspended requests run outside their waits.
That is next to nothing where the miss is the only work, so hits still do not wait behind misses. The same holds for a wait at an inner gate.

**Test.** `WorkerGateTest.findsALimitForRequestsThatBlockOnACacheMissFirst`. Of a possible 2,400 answers within 1 s, misses of 2, 20, 100 and 300 ms give 2,381, 2,107, 2,283 and 1,897.
The test covers the first three.

**Cost.** One timer for each suspension on a route that works for over 2 ms.

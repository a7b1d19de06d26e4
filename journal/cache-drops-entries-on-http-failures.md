# The cache dropped its entries when an HTTP source was overloaded

Found by a model tester. The loader used `FailoverRequestFactory`. With the source paused or answering 429, 20 of 20 expired entries were removed, and reads failed.

**Cause.** `TransientFailures` knew neither `HttpTimeoutException` nor Spring's exceptions for a status, so they counted as "the row may be gone".

**Fix.** It also accepts any type named `*TimeoutException`, Spring's I/O errors and statuses 429, 502, 503 and 504, three gRPC codes, and SQL deadlocks and lock timeouts.
It matches names, since the core has no dependency.

**Tests.** `LookAsideCacheTest.transientFailureIsReportedAndKeepsTheExpiredEntry` and `FailoverRequestFactoryTest.cacheKeepsItsEntryOnlyAfterATransientFailure`.

**Cost.** None known.

**Third test round.** A model tester found two more. After a lost connection, a transactional loader's rollback throws "Connection is closed" without SQLSTATE, which hides the cause.
And Spring has no exception type for an I/O error within a body. Both are now transient (`cacheKeepsItsEntryIfTheBodyBreaksOff`, and a case of the first test).

**Pool timeouts and closed connections.** A model tester exhausted a Tomcat JDBC or DBCP2 pool, and 192 to 199 of 245 reads of a warm cache failed. So did all 121 of a JDK `HttpClient` loader whose source closed each connection.
Those exceptions have no SQLSTATE or telling type, so they are now recognized by their messages. The tester's script has no failure, and `TransientFailuresTest` failed before. No cost is known.

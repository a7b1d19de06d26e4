# Sheds of the framework's own queries gave wrong replies

Found by a model tester, with `gate-data-sources` at twice the capacity. With Spring Security's JDBC users, 2,062 of 3,985 requests with a right password got 401.
With Spring Session JDBC, 238 requests got 429 although their order was committed.

**Cause.** Spring Security answers any failure of a user's lookup itself. Spring Session saves after the handler's transaction, and a shed of that replaced the handler's response.

**Fix.** If a shed's stack has `ProviderManager` or `JdbcIndexedSessionRepository`, the query goes to the pool without a permit. Replacing the 401 would have missed form logins, which redirect.

**Test.** `DataSourceGatesTest`.

**Cost.** Those queries are not limited, but still count as shed. With either library, each shed walks its stack. Your own filters' queries can still be shed after the handler.

# A second bean name took a pool out of its transaction

Found by a model tester. With `gate-data-sources` and one pool under two bean names, a transactional handler sold 99 of 100 seats twice, and rolled-back rows existed.

**Cause.** Each name got a proxy of its own. Spring finds a transaction's connection by the identity of the `DataSource`, so the second name ran in autocommit.

**Fix.** `DataSourceGates` returns one proxy for each pool, and never wraps its own.

**Test.** `StarterTest.poolWithTwoBeanNamesStaysOneDataSource`.

**Cost.** The gate's meters have only the first name.

**Second test round.** A model tester showed the same for code that holds the pool object itself. The proxy is now an `InfrastructureProxy`, so Spring binds the transaction to the pool.

# `queryForStream` leaked a permit

Found by a model tester. With `gate-data-sources`, 22 correctly closed streams after an overload blocked every later query.

**Cause.** Only the `Connection` was wrapped. Spring closes `Statement.getConnection()`, which was the pool's own handle.

**Fix.** `JdbcProxy` also wraps statements, result sets and metadata, so each leads back to the gated connection. `unwrap` still reaches the driver's objects.

**Test.** `GatedDataSourceTest.releasesThePermitThroughEveryReferenceToTheConnection`.

**Cost.** One reflective call for each JDBC call; not measured. A statement must be unwrapped, not cast, to a driver's class.

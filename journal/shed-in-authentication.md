# Sheds of the framework's own queries gave wrong replies

The stack walking described here was replaced by `ShedRecord`; see the last section.

Found by a model tester, with `gate-data-sources` at twice the capacity. With Spring Security's JDBC users, 2,062 of 3,985 requests with a right password got 401.
With Spring Session JDBC, 238 requests got 429 although their order was committed.

**Cause.** Spring Security answers any failure of a user's lookup itself. Spring Session saves after the handler's transaction, and a shed of that replaced the handler's response.

**Fix.** If a shed's stack has `ProviderManager` or `JdbcIndexedSessionRepository`, the query goes to the pool without a permit. Replacing the 401 would have missed form logins, which redirect.

**Test.** `DataSourceGatesTest`.

**Cost.** Those queries are not limited, but still count as shed. With either library, each shed walks its stack. Your own filters' queries can still be shed after the handler.

## Two callers were missed

A model tester found that with `flush-mode=immediate`, 137 of 2,225 replies with 429 had a committed order. With remember-me tokens in the database, up to 21 of 3,000 riders got 401 and lost their cookie.

**Cause.** An immediate flush runs in a nested class of the repository. Remember-me looks up its user and updates its token outside `ProviderManager`.

**Fix.** Nested classes count, and so does `AbstractRememberMeServices`. The general rule of shedding only a request's first connection was not tried: authentication is the first,
and after a session's lookup the rule would exempt the handler.

**Tests.** `DataSourceGatesTest.saveOfASessionIsNotShed` and `shedDoesNotLogOutARememberedUser`.

## On Jetty, a shed dropped cookies

A model tester found that each 429 after a remember-me login lacked the rotated cookie, so the rider's next login got 401. Jetty's `reset` restores a new session's cookie, and
`ProblemWriter` then skipped every `Set-Cookie`. It now sets each kept header to all of its earlier values. The test is `ProblemWriterTest`, which failed before. No cost is known.

## Lookups outside `ProviderManager`

A model tester suspected this from the code. A token filter that calls `loadUserByUsername` and ignores its exceptions answered 1,463 of 3,000 valid requests with 401 at twice the capacity.
A provider without a manager failed likewise, and a shed logout left its remember-me tokens valid.

**Cause.** The exemption named three classes.

**Fix.** `UnshedCallers` also matches every implementation of `authenticate`, `loadUserByUsername`, `autoLogin` and `logout` of Spring Security's interfaces, lambdas included. Other methods of those classes are still shed.
The same load now gives no 401.

**Tests.** `DataSourceGatesTest.lookupOfAProviderWithoutAManagerIsNotShed`, `onlyTheLookupOfAUserServiceIsNotShed` and `logoutRemovesTheRememberMeTokens` failed before.

**Cost.** Those queries are not limited, also if a handler makes them. The gate cannot recognize a filter's own query, so that filter must let `ShedException` pass.

## A shed while a form was bound

A model tester bound a form with an entity, which Spring Data loads. In an overload, 2,172 of 3,999 valid requests got 400.

**Cause.** The binder keeps a converter's exception as a field error, and `ShedExceptionResolver` searched only causes.

**Fix.** It also searches the errors of a `BindException`. The tester's script now gets 429 for every shed.

**Test.** `DataSourceGatesTest.shedWhileAFormIsBoundIsNotInvalidInput` failed before.

**Cost.** None is known.

A handler that took the `BindingResult` still got a field error. A `@ControllerAdvice` that made each binder throw the shed fixed that, and was undone.
A model tester showed that it stopped an application with an aspect on such advice from starting, and broke springdoc 2.6 on Spring Boot 3.5. Wrapping each `WebBindingInitializer` instead was not tried.
`HiddenShedTest.handlerWithABindingResultGetsNoShedAsAFieldError` is expected to fail.

## Still open: a filter that catches its own query's shed

`HiddenShedTest.filterThatCatchesAShedDoesNotRefuseAValidToken` gets 401, and is expected to fail. An attempt exempted all queries of filters. That test then passed, but behind a filter that opens the
request's transaction even an expired request was not shed, so it was not kept. Replacing a 401 would miss a filter that redirects, or continues without a user.

## The replacement: record the shed on the request

The list of callers had grown to seven and still missed a filter's own query and a handler with a `BindingResult`. Both give a wrong answer, because the
exception passes through code that the library does not control. So the exception is no longer the signal. `GatedDataSource` records the shed on the request,
`GatedResponse` drops everything that the application writes from then on, and the outermost filter writes the 429.

| option | result |
|---|---|
| Record the shed, and replace the response when the filter returns | Not enough, by reading: `sendError` and `sendRedirect` commit the response first, and a failed remember-me login adds a header that deletes its cookie. The wrapper drops those calls |
| Record it, and keep shedding any query | Brings back the 429 after a committed order, when Spring Session saves |
| Stop shedding after the first write, seen through JDBC | Not built: `INSERT ... RETURNING` is an `executeQuery`, and a session's lookup commits too |
| **Shed only a request's first connection of a gate; after a shed, refuse all others** | Chosen. A shed request has not used that database |

I had rejected the last rule above because it exempts the handler after a session's lookup. That was wrong: later connections still wait in the gate's queue, so they
lengthen the wait on which the next request's first connection is shed. Nothing is shed after the response is committed, which also repairs the export that outlasted its timeout.

**Cost.** A request that has expired after its first query still runs its other queries. A handler that caught the exception to send a fallback must now call `ShedRecord.clearCurrent()`.

**Tests.** The three tests of `HiddenShedTest` that were expected to fail now pass. Four new ones cover cookies, the order of queries, a `Callable` and the fallback.

# One outcome per request

Found by model testers, on Spring Boot services with `gate-data-sources` under overload.

| bug | before | after |
|---|---|---|
| A task's shed, cleared at once, dropped parts of the handler's response | Of 18,311 declined payments, 87 arrived as 200 and 567 as 429 | All correct |
| An asynchronous handler ran its fallback, and the client got 429 | 630 orders | 0 |
| Spring Session's save shed a handler that had charged a card (new in 0.5.0) | 214 of 566 | 0 |
| An accepted background job was shed forever (new in 0.5.0) | 33 of 189 | 0 |
| A cache load shed a committed write | 34 of 593 | 0; they get 504 |
| A second pool shed a committed write | 147 of 461 | 0 |
| After `startAsync()`, a shed arrived as the servlet's 404 | 3,049 | 0 |
| A refused `runCall` or cache read in a user's lookup was a 401 | About 1,200 of 2,388 | 0 |
| A shed in a forward was a 500, and Servlet 6.1's `sendRedirect` bypassed the wrapper | Every shed | 0 |
| A logout could be shed after it had removed its CSRF token | From reading | It is not shed after a removal from the session |
| gRPC answered `RESOURCE_EXHAUSTED` after an admitted call or connection | From reading | `UNKNOWN` |

**Cause.** `ShedRecord` was a flag. Any thread could set it, every write of the response read it, and `clearCurrent` reset it. It knew only the connections of one gate, and a `ShedException` became a 429 without asking it.

## The rule

The record is now a state that only advances: open, responding, executed, and then shed or failed. A connection sheds a request only while it is open, which means:

- No gate has admitted a connection or a call.
- The response has no status and no output, and the handler has not returned.
- The refused thread is the request's only worker, and no other task has ended.

Such a shed is provisional until the response is first used. Another thread that uses it waits up to 1 s for the shed task to clear it or end. Once it is final, `clearCurrent` throws, so the fallback does not run.
Wherever a connection cannot shed the request, it waits for the pool. A `ShedException` that ends a handler after an effect is a 504 with the code `outcome_unknown`.

| option for a task's refusal | why not |
|---|---|
| Record it, and decide at the handler's first output | An optional task that ends before the handler has answered turns a completed payment into a 429 |
| Throw it without recording it | A handler that waits for the task reports it as 404, which is the bug that the record exists for |
| Shed if all of the request's workers are refused together | Built first. While writing the seeded test I needed an exception for it: one worker's fallback cleared the other's shed, whose 404 then reached the client |
| **Shed only the sole worker** | Chosen. A refused task waits up to 100 ms to become that, since a handler that returns a future is still on its thread when the task starts |

| other option | why not |
|---|---|
| End the record with its request, so that a later job is shed like any other call | The job keeps its request's deadline, so with a `timeout` it is still shed forever. A job of an answered request is never shed instead |
| Let the tasks of a shed request continue after it | The client repeats the request, and the job runs twice |
| Learn the handler's end from the response alone | Spring Session saves before it passes `sendRedirect` on, and a view queries before its first byte. `CompletionFilter` and `CompletionInterceptor` report it |
| Wrap the response in the last filter | Applications cast it to the wrapper of their own filter. `CompletionFilter` comes directly after Spring Session's instead |
| Send the shed when the outermost filter returns | Tomcat ends the response at the end of a forward. The shed is now written as soon as it is final |
| Make the refusals of `runCall` and the cache provisional too | A handler that catches one for a fallback would get 429 after its effect. They replace only a 401, a 403 or a form login's redirect, which all say that nothing was executed |
| 500 or 503 after an effect | Tomcat closes the connection after both |

## Cost

Fewer requests can be shed at the `DataSource`: not those with several tasks, a forward, or output before their first query. The route's gate must limit those.

First I only stopped pausing its permit during their wait. Alone at twice a pool's capacity, such a route kept its goodput (2,978 answers against 2,966), with 51 timeouts. Beside another route it took the pool, whatever its priority.
So a route on which over a quarter of the requests get such a connection now asks the pool's gate before each request starts, where a shed is safe (`InnerGateCheck`).

A handler that waits for two queries in tasks got 250 requests/s for 12 s, and a plain route 150, on a pool of 200/s. These are answers, with timeouts in brackets, from one run each:

| | fan-out | plain | fan-out as `background` | plain beside it |
|---|--:|--:|--:|--:|
| 0.5.0 | 1,238 | 1,131 | 526 (69) | 1,797 (12) |
| The permit keeps running | 1,153 (232) | 942 (17) | 1,453 (156) | 833 (2) |
| And the route asks first | 1,378 | 979 | 493 (69) | 1,788 (5) |

On such a route, the check also sheds requests that would not have needed the pool. `GatedDataSourceTest.routeThatCannotBeShedAtThePoolIsShedBeforeItStarts` shows it.

A model tester who read these changes found three regressions, and another an older bug:

| bug | fix | after |
|---|---|---|
| After a query of an idle pool, a route took a second pool at critical priority. A critical route had 10 to 29 answers of 275 | The first connection of each gate counts, and waits just below critical priority | 254 and 255; 275 on 0.5.0 |
| gRPC did not ask the pool's gate. A critical method had 468 to 957 answers of 963 | Every `acquire` method asks. Best-effort work is refused unless it could start at once | 879, 957 and 963; 963 on 0.5.0 |
| An admitted `runCall` made a `GET`'s cache misses unsheddable, so 40% of its hits were shed | The calls of a `GET` or `HEAD` are no effects | 4.6% |
| Found on 0.5.0: a shed dropped the cookie of a session whose id a login had rotated, and 142 of 142 carts were lost | Filters outside the `CompletionFilter` may still add headers | 0 of 157 |

As `POST`s, such misses still cost their route 46% of its hits. After its call a miss must not be shed, and before it starts it looks like a hit. It is now [shed at that call](shed-at-the-first-call.md).

The first two still lose more than 0.5.0, probably at the onset: requests that start before the gate has proved its limit cannot expire in its queue any more.
Refusing by the predicted wait also while the limit is unproven gave the first 275 in three runs, but in a simulation it shed 34 and 82 requests of a service that was merely slower. It was not kept.
Most of that loss had [another cause](shed-at-the-first-call.md). `UnsheddableRouteTest.normalSurgeCostsACriticalRouteNothing` is expected to fail. The other tests are in that class, `GatedDataSourceTest` and `HiddenShedTest`, and failed without their fixes.

A cache miss that is refused after any query, such as a session's lookup, is now a 504 and not a 429. The tasks of an answered request wait with the highest ordinary priority.

**Still possible.** The library cannot see an effect that passes no gate, such as a call of a payment service before the first query. The handler must declare it with `ShedRecord.clearCurrent()`.

## Tests

`RequestOutcomeTest` runs 900 seeded requests of up to three steps through six kinds of handler, and compares each response with the effects. On 0.5.0, 15 of its 21 cases fail.
`HiddenShedTest` has the refused lookups, the forward, the redirect and the logout, and `InterceptorsTest.releasesTheWorkerOnEveryOutcome` the gRPC case. Each failed before.

`HiddenShedTest.shedInAnIncludedControllerReplacesTheWholePage` wrote to the page before its include. Such a page is now completed, which another case asserts, and the test includes first.

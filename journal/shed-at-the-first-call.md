# Requests that a pool's gate cannot shed

Model testers found both bugs on Spring Boot services, as regressions of [one outcome per request](one-outcome-per-request.md).

## A few misses got a route's cache hits shed

12% of a `POST` route's 1,200 requests/s made a `runCall` and then a query, on a pool of 100 queries/s. 6,767 of its 14,827 hits got 429.

**Wrong guess.** The tester blamed the noisy mean and the latch of `InnerGateCheck`. The mean was noisy, but the pool has room for 80 of 144 misses a second. Any rule that sheds at the start must shed 44% of the hits, and that is about what was measured.

**Fix.** The pool's gate is asked at the last point at which a request can be shed. If a call is what ends that time, the check moves to that call, by route and by the call's gate. Hits never reach it. Then 0 of 14,827 were shed, and the critical route kept 275 of 275, in one run.

For the checks at the start, a cumulative sum replaces the mean, so that a share of 12% does not begin one by chance. A backlog of 16 unsheddable requests begins it at any share, since they would otherwise take the pool from other ordinary routes. That rule has no test of its own.

**Cost.** `runCall` can throw `ShedException` although its own gate has room. A check begins after 11 unsheddable requests in a row, and not after 5.

## Such a route cost a critical one up to 9%

**Wrong guess.** The journal put this loss at the onset, before the limit is proved. A trace showed critical requests being shed throughout the overload.
The gate refused the unsheddable waiters that critical ones had overtaken for too long, and a refused request that must complete goes to the pool without a permit. About half of that route's queries passed the limit in this way, ahead of the critical waiters.

These are simulated, over 20 seeds of 1,400 critical requests:

| rule | critical requests lost in a run | queries without a permit |
|---|--:|--:|
| Before | 116 to 284 | 191 to 419 |
| Refuse new requests once an unsheddable one has waited for 50 ms | 0 to 86 | 22 to 169 |
| Refuse an unsheddable waiter only if none has started for 1 s | 0 to 5, and once 53 | 0, and once 79 |
| The same, and predict a wait from the oldest such waiter | The same | The same |
| **Refuse it only if none has started for 3 s** | 0 to 5 | 0 |

A route that the pool can shed costs 0 to 3. Never refusing was rejected on paper: the waiter may hold locks in another database that the critical requests need.
On a real service with a second pool, the critical route kept 274 of 275 in one run, against 254 and 255 earlier.

**Cost.** While critical requests fill a pool, a request that must complete waits for 3 s before it passes, and not for 0.8 s. In the simulation, 57 to 122 of that route's requests are late.

**Not improved.** Beside a background gRPC method with a call and a query, a critical method had 743 to 954 answers of 963 in seven runs, and 814 to 963 in four before these changes, on two cores of a busy machine. The cause is not traced.

**Tests.** `GatedDataSourceTest.requestThatQueriesAfterACallIsShedAtThatCall` and `UnsheddableRouteTest`. Its demand of no critical loss at all is still expected to fail.

On idle cores, the gRPC service's critical method got 959, 963 and 962 of 963 answers, and 963, 962 and 963 with the library of 995dd3a3, in turn. So its losses above come with a shortage of CPU, and are no regression there.

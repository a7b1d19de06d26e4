# The library's recorded issues: one fix, and why the others have none

## Fixed: a failed asynchronous dispatch kept its permit

A `ResponseBodyEmitter` that was shed after its first row held its permit for 5 s. The container reports an exception of a dispatch as it reports a disconnect, after which the work may still run.
The filter now releases the permit when an asynchronous dispatch throws, unless a timeout or an error came first. No cost is known.
`HiddenShedTest.emitterThatIsShedAfterItsFirstRowReleasesItsPermit` was expected to fail, and passes.

## Open

In each case, two programs give the library the same observations and need opposite decisions. Each has a test that is expected to fail.

| issue | the program that looks the same | the declaration that tells them apart |
|---|---|---|
| Polls that time out exhaust a lowered `limit.max` | Work that outlasts its timeout, and still holds the resource that the maximum protects. Neither calls the library after the timeout | `long-polls` |
| A gRPC load that always outlasts `loadTimeout` is never cached | A hung load. Until `loadTimeout` both are an open call, which must then be cancelled or not. Keeping it [took every worker of the source](grpc-caller-cancels-shared-load.md). One longer attempt after each timeout would add load exactly when the source is overloaded | A longer `loadTimeout` |
| Nested use after `gate.acquire` deadlocks a full gate for 30 s | A thread that has handed its permit to a job. [Two attempts](fan-out-bypasses-limit.md) exceeded the limit | `CurrentPermit.attach` |
| `OBSERVE_ONLY` counts too many sheds on mixed routes | [The same routes with a pool each](observe-only-miscounts.md), where enforcement does shed that many | None; only enforcement shows it |
| `OBSERVE_ONLY` counts none for a standing backlog | A service at exactly full load after a pause. Arrivals equal answers in both. The excess exists only once sheds let the callers send more | None |

`invalidate` cannot reach another instance's in-process copy, since a hit there sends no message that could carry the news. Nor can it stop that instance's load from overwriting the tombstone, with a store that has only `get` and `set` of one key:
a read before the write narrows the interval to one round trip, but the invalidation can still fall into it. Both need a new interface, with a channel or a conditional write. `maxStaleness` bounds both.

Nested transactions (`REQUIRES_NEW`) that hold every connection of a pool each wait for one more. That happens without a gate too, and the gate knows neither the pool's size nor which transactions will nest.

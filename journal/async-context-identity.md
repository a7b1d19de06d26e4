# A servlet saw two different `AsyncContext` objects

Found by a model tester. A listener removed `event.getAsyncContext()` from a set of subscribers, which never matched. A later broadcast reached 2 of 10.

**Cause.** Only the result of `startAsync` was the proxy that reports the end of abandoned work.

**Fix.** A request has one proxy for each context. `getAsyncContext` returns it, as do the events of the listeners that were added to it.

**Test.** `AdmissionFilterTest.requestAndEventsGiveTheContextThatWasStarted`.

**Cost.** None measured. The container's own request object, and the event of `onStartAsync`, still give the container's context.

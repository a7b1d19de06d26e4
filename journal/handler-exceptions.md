# An exception in one HTTP request ended the node

**Symptom.** Found by a model tester. A metrics scrape that threw ended the gateway; see [client-clock.md](client-clock.md).

**Cause.** `RequestDispatcher` passed every exception of a handler to the event loop, as fatal.

**Fix.** A `RuntimeException` of a handler gives that request a 500 and a rate-limited warning, on the rider, metrics and control ports. An
`Error`, or an exception in a later task or timer, still ends the node, whose state may be inconsistent.

**Tests.** `HttpServerTest.failsOnlyTheRequestWhoseHandlerThrows`.

**Cost.** The API has a new code, `internal_error`.

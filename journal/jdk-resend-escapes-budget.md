# A GET that lost its connection was resent outside the budget

Found by a model tester. With `RetryBudget(0.05)` and a server that closed each connection, 1,000 requests made 2,100 attempts.

**Cause.** The JDK's client repeats a GET or HEAD once by itself, and has no setting for one client that prevents it.

**Fix.** `HttpAttempt` fails the exchange when the client asks for the body's length a second time. That relies on the JDK's implementation, so it applies only to
HTTP/1.1 up to JDK 25, without redirects or an authenticator. The default client is such a client.

**Test.** `FailoverRequestFactoryTest.everyResendAfterALostConnectionSpendsTheBudget`.

**Cost.** A GET on a connection that the server has just closed as idle needs credit for its retry.

**Second test round.** A model tester showed that a quiet caller then failed on a dropped keep-alive connection. One free resend a second repaired that, but broke the budget's promise, and was removed
(`readOnADroppedKeepAliveConnectionIsResentOnlyWithCredit`). The client sees the same failure whether or not the server read the request. So the cost above stands.
A client that prefers HTTP/2 is covered until a server speaks it.
Other clients still resend without credit, since a redirect, an authentication or a refused stream also reads the length again;
`resendOfAClientThatFollowsRedirectsNeedsCredit` is expected to fail.

**Why that stays open.** In the source of JDK 25, `MultiExchange` starts a resend and a redirect by the same call, with the same body publisher. It calls no code of the caller in between:
the body handler sees only the last response. So refusing the one refuses the other. A copy of the client without redirects would lose its local address, which has no getter.

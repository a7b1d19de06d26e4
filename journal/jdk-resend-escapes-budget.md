# A GET that lost its connection was resent outside the budget

Found by a model tester. With `RetryBudget(0.05)` and a server that closed each connection, 1,000 requests made 2,100 attempts.

**Cause.** The JDK's client repeats a GET or HEAD once by itself, and has no setting for one client that prevents it.

**Fix.** `HttpAttempt` fails the exchange when the client asks for the body's length a second time. That relies on the JDK's implementation, so it applies only to
HTTP/1.1 up to JDK 25, without redirects or an authenticator. The default client is such a client.

**Test.** `FailoverRequestFactoryTest.everyResendAfterALostConnectionSpendsTheBudget`.

**Cost.** A GET on a connection that the server has just closed as idle needs credit for its retry.

**Second test round.** A model tester showed that a quiet caller then failed on every dropped keep-alive connection. `ResendAllowance` frees one resend a second
(`readOnADroppedKeepAliveConnectionNeedsNoCredit`). A client that prefers HTTP/2 is covered until a server speaks it.
Other clients still resend without credit, since a redirect, an authentication or a refused stream also reads the length again;
`resendOfAClientThatFollowsRedirectsNeedsCredit` is expected to fail.

# Deadlines, retries and failover for RestClient

No adapter used the client-side controls, so a Spring service got admission from the library but nothing for its own calls.

| option | why not, or the result |
|---|---|
| A `ClientHttpRequestInterceptor` | It blocks in the user's factory, so a deadline needs a second thread and a client that reacts to interrupts. The body is read after it returns, with no deadline at all |
| A request factory on the JDK's asynchronous client | Chosen. Cancelling aborts an exchange, the deadline covers the body, and a hedge needs no thread. The price is that bodies are buffered |

A budget starts empty, so failover from a stopped replica could not depend on it. An attempt that got no connection did no
work anywhere, and moves to the next replica for free, whatever its method.

The seat example at 150 requests/s, with one of two replicas frozen for 5 s, one run each:

| front end | lost of 5,982 |
|---|--:|
| A random replica, no timeout, no starter | 4,319; stays collapsed |
| The factory and the starter, with the library in the replicas too | 1 |

The second row changes three things at once, so it does not give the factory's own gain.

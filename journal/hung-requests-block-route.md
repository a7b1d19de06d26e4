# Hung requests blocked a healthy route

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. After an overload had set the limit to 8, eight requests hung on a paused dependency. The route then answered nothing for 70 s.

**Cause.** They held every worker. A probe needed a free one, and the limit expired only when a request started.

**Fix.** A route that could start nothing for its hang timeout runs one new request above an adaptive limit. A completion takes out of the limit the
requests that started a hang timeout before it, since a FIFO queue cannot explain them. They still count for `limit.max` and for the server's last threads.
The timeout follows the longest recent latency, so slow misses among fast hits stay limited.

**Test.** `AdaptiveLimitTest.servesAndLimitsARouteBesideItsHungRequests`.

**Cost.** A stalled pool gets one more request a second. Each full set of hung requests still blocks its route for about a second.

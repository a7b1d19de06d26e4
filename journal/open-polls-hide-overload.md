# Open long polls defeated the limit of other routes

Found by a model tester. Beside 500 idle polls on Jetty, a route at twice its capacity answered 9 to 25 requests/s of 200. On Tomcat the polls were shed instead.

**Cause.** The polls counted as workers. Concurrency then barely rose in relative terms, and the first limit was above the number of polls.

**Fix.** A route most of whose requests are asynchronous and over 2 s old moves to a second queue with its own limit (`LongWaitRoutes`). It returns once it is fast.
Exempting it was rejected, since slow asynchronous work looks the same and would lose its limit.

**Test.** `LongWaitRoutesTest`. On Jetty the route now answers 194 requests/s, and no poll is shed.

**Cost.** Priorities do not hold between the two queues. No route moves while the gate has a limit, under a fixed limit, or with a maximum below the default. Polls need a route of their own.

# The slow start shed long polls

The gate described here was replaced: see [gate-second-design.md](gate-second-design.md).

Found by a model tester. A freshly started Tomcat refused over 40% of 962 long polls.

**Cause.** The polls began [the slow start](start-in-overload.md). Each further one waited on a server thread until none was left, and the gate sheds on a full server.

**Fix.** The slow start applies only if the server reports no bounded thread pool. The collapse that it prevents was shown on virtual threads.

**Test.** `SlowStartTest.doesNotUseUpTheThreadsOfABoundedPool`.

**Cost.** A cold server with over 256 pooled threads, or with asynchronous handlers on a pool, relies on `SurgeDetector` alone. Not measured.

# The proxy mixed two clocks, and `proxy switch` changed too many proxies

**Found by** a model reviewer and a model tester, from reading. A test confirmed the first, and two real proxies the second.

**Two clocks.** A request's arrival came from `NanoClock.SYSTEM`, which counts a suspension of the host, and the loop's time from `System.nanoTime()`, which does not.
After a suspension, the wait for the proxy's own CPU was negative by that length, which disabled the accept throttle and the newest-first order until a restart.
The loop now uses the first clock, at the cost of one more clock read for each iteration. `SuspendedHostTest` advances that clock by ten minutes.

**The switch.** A control socket was named by its port alone, so `proxy switch 8080 off` changed the proxies on 127.0.0.1 and 127.0.0.2 alike, and reported one.
The name now has the host too. A port that several hosts share is refused with their list, and `HOST:PORT` selects one. A draining proxy and its successor still switch together. `AdmissionTest` has the test.

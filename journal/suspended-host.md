# A suspended host served stale reads

Found by a model tester, which emulated a suspension with `SIGSTOP` and an offset on `CLOCK_MONOTONIC`. After 5 s, reads lacked bookings that were 4 s old,
with `age_ms` under 300.

Every age used `System.nanoTime`, which stands still while Linux is suspended. The library's cache had the same clock. Both now use `SystemClock`, which adds
the suspended time. Following the wall clock alone would be wrong: a clock that is set forward would make every request look expired. So a jump of the wall
clock only causes a reading of `/proc/uptime`, which decides.

The test is `SystemClockTest`. No real suspension was tried.

Cost: one reading of the wall clock with each reading of the clock; see the [cost of all fixes](cost-of-the-fixes.md).

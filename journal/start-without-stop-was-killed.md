# A `start` without `stop` was terminated after 50 s

Found by a model tester. A `start` of 55 s never finished, although the manual lets the fault last until it exits.

**Cause.** It had the timeout of `stop`. The measured period also gave up on any fault after 60 s.

**Fix.** Both wait up to 1 h past the duration. Without any limit, a command that hangs would keep the service under load for good.

**Test.** `ServiceHealthTest.measuresAWholeRecoveryWindowAfterACommandThatOutlastsItsDuration` covers the measured period. The command's own
timeout was checked with a real `start` of 55 s, which is too slow for the test suite.

**Cost.** A hung `start` is reported later.

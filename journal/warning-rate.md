# A peer with another secret could fill the log

**Symptom.** Found in the [audit](audit.md). Every connection attempt with a wrong token logged a warning.

**Cause.** `Sockets.closeOnException` had no rate limit.

**Fix.** Each event loop logs three such warnings a minute. The next one has the count of those suppressed.

**Tests.** `NodeLogTest`, `WarningLimiterTest`.

**Cost.** A rare warning can be suppressed among frequent ones.

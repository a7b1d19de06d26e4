# 16,000 bytes of headers passed the limit of 8,192

**Symptom.** Found by a model tester. It took thousands of tiny headers.

**Cause.** Netty does not count line ends.

**Fix.** The session adds them.

**Tests.** `HttpServerTest.countsLineEndsTowardTheHeaderLimit`.

**Cost.** Headers within two bytes a line of the limit now get 431.

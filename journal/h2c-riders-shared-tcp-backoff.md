# A healthy h2c service was `collapsed` after packet loss

Found by a model tester. After 30 s of dropped packets, no request was answered in the remaining 15 s, although a new client was at once.

**Cause.** The generator's only connection was in TCP retransmission backoff, and no timeout replaced it.

**Fix.** A failed attempt closes its connection.

**Test.** `ServiceClientsTest.h2cRequestDoesNotWaitBehindAnotherRidersRequest`.

**Cost.** A new connection after each timeout; not measured.

# Commands on a running chain of an earlier release gave an obscure error

Found by a model tester. After an upgrade, `status` exited 3 with "line is not a ControlRequest".

**Cause.** The control protocol changed after 0.3.0, and the client printed the old server's decoding error.

**Fix.** The client recognises that reply, exits 2, and says to restart `up`.

**Test.** `ControlClientTest`.

**Cost.** None.

# A name lookup could block an event loop

Found by a model tester, by reading the code, and confirmed with a lookup that hangs.

**Cause.** Host names are resolved once, at a process's start. One that had no address then went to Netty unresolved, which
looked it up on the event loop at each reconnection.

**Fix.** `NettyTransport` looks such a name up on another thread, and fails connection attempts until it has an address.

**Test.** `NameLookupIT`.

**Cost.** Such a connection opens one reconnection interval, about 100 ms, later.

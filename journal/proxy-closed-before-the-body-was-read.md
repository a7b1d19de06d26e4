# The proxy closed a connection whose body was unread

Found by a model tester. A Node.js upstream flushed a 202 and read the body seconds later. If the body had arrived before that response, the proxy closed the connection once it was idle, and Node.js discarded the body.

**Cause.** Such a response looks like any other. Keeping every connection after an upload had [hung a server with a thread for each](proxy-early-responses.md).

**Fix.** The close is left to a server that has announced it, by `Keep-Alive: timeout` or `Connection: close`, if the last request had a body. That server bounds the cost of an idle connection itself. The proxy still closes after 30 s.
Node.js states its timeout by default. With 20 bodies of 10 KB that were read after 6 s, half of them with `Connection: close`, it lost 20 before and 0 after.

| option | why not |
|---|---|
| Send `OPTIONS *` before the close, and wait for its answer | The application would get requests that no client sent |
| Keep connections after a 202 | A server with a thread for each connection may send that too, and Node.js may send 200 |
| Keep a few for each event loop | A few on each of 32 loops exhaust 8 threads, and a burst loses the rest |

**Cost.** After an upload, a connection that the proxy has given up stays open until the server's timeout.

**Still open.** A server that discards unread input and announces nothing, as Node.js with `keepAliveTimeout` 0. The proxy cannot tell it from one that would hold a thread. With 64 connections lingering on an event loop, a further one with `Connection: close` is closed at once.

**Test.** `UpstreamConnectionsTest.leavesTheCloseAfterAnUploadToAServerThatAnnouncesIt`, which failed before.

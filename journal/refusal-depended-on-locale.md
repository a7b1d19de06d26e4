# A refused connection was recognised only in English

Found by a model developer, in the code. With `LANGUAGE=de`, a refusal counted as any other failure. So two replicas would never [exclude a stopped third](store-stopped-replica.md),
and a generator without a local port would blame the server.

**Cause.** Both were recognised by the exception's text, which the C library translates, for Netty's epoll transport and for the JDK alike.

**Fix.** With epoll, the error number in the message decides. With NIO, the exception's type does.

**Test.** `SocketsTest.classifiesConnectFailuresInAnyLanguage` runs both transports in German, on real sockets. Without the C library's catalog, it checks only English.

**Cost.** None.

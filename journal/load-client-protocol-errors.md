# The load client guessed, or broke, at the edges of HTTP

**Found by** model testers, with loopback mocks.

| how it showed | cause | fix | test |
|---|---|---|---|
| `body_excludes: Störung` passed 590 error pages in ISO-8859-1 | Every body was read as UTF-8 | The charset of `Content-Type` | `ResponseBodyTest` |
| The plain text `HK2001: error` passed `body_excludes: error` | The first byte looked like zlib, and the rest inflated to garbage | Only `Content-Encoding` decides. An unknown or damaged coding fails the check | `ResponseBodyTest` |
| A GraphQL query that starts with a comment had no check for `errors` | One pattern over the escaped JSON text skipped only white space | `GraphQl` unescapes the query and drops what the language ignores. That also covers a string among its variables' defaults | `ServiceReaderTest` |
| A 400 kB page in chunks of 128 bytes took 148 ms instead of 4 | The whole body was copied for each chunk | A growing buffer: 5.4 ms | `ServiceClientsTest` |
| A cookie whose path has `;` or `é` killed the generator | Netty's cookie validates its path | The jar keeps the path as a string | `ServiceSessionTest` |
| A cookie for `/users/7` was never sent to `/users/{client_index}/cart` | It was matched before that placeholder was filled | It is matched with the target that is sent | `ServiceSessionTest` |
| Over HTTP/2, 9,000 bytes of headers made a service "down" | Netty's default of 8 KiB | 64 KiB, as over HTTP/1.1 | `ServiceClientsTest` |
| Graceful GOAWAYs lost 9 of 8,673 requests | A stream above the last id was a lost connection | It is resent on a new connection, as is a refused stream, up to three times within the attempt | `ServiceClientsTest` |
| An https name without a dot got no SNI, as in the proxy | Netty sends only names with a dot | `TlsClient` sets the name | `ServiceTlsTest` |

**A wrong guess.** I took the path for the only input on which Netty's cookie decoder throws. A test with 20,000 random headers found that a name of one control character does too. Such a cookie is now ignored.

**Cost.** A gzip body without `Content-Encoding` is no longer inflated. A charset that only a `meta` tag names is not read. Three resends are a bound for a server that declines every connection; they are not counted as attempts.

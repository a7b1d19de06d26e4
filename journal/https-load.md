# Load over https

## Problem

A generator was sized for 150 requests/s over https, and HTTP/2 worked only without TLS. The limit was not the healthy rate. A timeout closes its connection, so in a stall
every attempt costs a TCP connection and a TLS handshake, and a generator that falls behind makes the run invalid. The target was 10,000 requests/s through such a stall.

## Roofline

On these virtual EPYC cores, `openssl speed` gives 31 µs for an X25519 agreement and 55 µs for a P-256 verification. A key pair takes about half an agreement.
A plain connection with one request takes 100 µs, mostly in the kernel. So a resumed TLS 1.3 connection needs about 160 µs and a full one 215 µs: two cores for 10,000 a second, and as many in the server.
Resuming TLS 1.2 needs no key exchange, but would spare the service a cost that its real clients cause. So would multiplexing riders on shared HTTP/2 connections. I did neither.

## What one connection costs

A closed loop against nginx 1.22, with a chain of P-256, P-384 and RSA certificates. These are µs of CPU in the client's Java threads after 12 s, on busy shared cores, in one run each.

| client | resumed | full handshake |
|---|--:|--:|
| As before | 370 | 730 |
| Validation on the loop, not on a pool | 400 | 685 |
| And each chain validated once a second | 390 | 585 |

- **Sessions were already resumed,** 100% of them. I had expected that to be the missing piece.
- **A fifth of the time was ML-KEM.** BoringSSL generates a post-quantum key for every handshake, although nginx 1.22 never uses it. Moving that group to the end of the list changed nothing:
  the ClientHello stayed at 1,464 bytes, since the library sends a share for the first group of each kind. It is now left out. That fifth is from a profile; I did not time the change alone.
- **A pool for handshakes gains nothing.** Netty delegates only the certificate check, and the key exchange stays on the loop.

A sending loop that hands connections to separate I/O threads would never fall behind, but their queue would then be recorded as the service's latency. So a generator has several whole loops instead,
one for each 2,000 attempts/s, and the checker still sees any lag.

## A whole run

`marisol run` at 10,000 requests/s with a 1 s timeout and no retries. nginx, with six workers on the same 12 virtual cores, answers nothing for 5 s. Each cell is one run; "full" has session tickets off.

| version | HTTP/1.1, resumed | HTTP/1.1, full | HTTP/2, resumed | HTTP/2, full |
|---|---|---|---|---|
| Several loops | Valid in 3 runs of 3 | Valid | 5.9 s and 5.4 s behind | 3.2 s behind |
| And no C2, and odd local ports | Valid | Valid | Valid | Valid |

The two changes were not run apart. Each came from a profile of the stall:

- **The compiler took 27% of the generators' CPU,** and code that was still collecting its profile took another 26%. The code for connecting is cold until the fault. A service's generator now runs with C1 only.
- **With HTTP/2, 41% was in `__inet_hash_connect`.** Linux gives `connect` the even local ports first. Once those 14,000 are in use, each call scans them all. The lag then opens more connections, so the generator has a metastable state of its own.
  `IP_LOCAL_PORT_RANGE` makes the kernel step through all ports.

Two other ways to find ports were rejected without a trial. Binding chosen ports would reuse those in `TIME_WAIT`, but would take them away from every other process of the host, the service included.
Varying the loopback source address, as the chain's riders do, would break a service that allows only 127.0.0.1.

In the stall the generators still take 7 to 8 virtual cores, three times the roofline, and nginx takes 3.7. With three retries the same rate makes 40,000 connections a second. That run was 13.8 s behind before the last two changes,
and cannot pass on one host, which has 28,000 ports for each address of the service. It needs `--hosts`.

## A race in `Sockets.connect`

The proxy had once seen `NotYetConnectedException`, and the guess was that a poll between Netty's registering and connecting causes it. That poll happens at every connect of our own loop, so the guess was incomplete.
It also needs a socket that is closed during a poll in which it has an event, and a new socket that takes its file descriptor. Netty then reads the new one. `SocketsTest` now constructs that, and failed with the old code.
Connecting in the same task, as the proxy does, would run `channelActive` inside `connect` for a Unix socket. So the exception is ignored instead.

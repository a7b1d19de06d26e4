# Both ends prove the token

**Problem.** A connecting node sent its token in the first packet, so whatever listened on a peer's port learned it, and could then join the chain.
Found by reading `Handshake`. The token was a hash of `MARISOL_TOKEN`, but it opened every inner port of that run.

**Options.**

| option | round trips before the first request | verdict |
|---|---|---|
| TLS with a certificate derived from the secret | 1 | Not built. It would also protect the frames, but encrypts every inner message, and the JDK has no pre-shared keys |
| The server sends a nonce first, and the client proves first, as in SCRAM | 2 | Not built. Every reconnect after a restart or a partition would take longer than in the simulation |
| Hello, challenge, response, with the server proving first | 1 | Anyone who can connect gets an HMAC to test guesses against |
| The same, with a proof in the hello | 1 | **Chosen.** A stranger gets no byte, as before |

**Reflection and replay.** Each proof covers the packet's number, both node indexes and the nonces so far. A hello can be replayed, since it has no
server nonce, so the server opens the connection only on the response. The client opens on the challenge, and sends the response with its first frames.

**Cost.** The first use of `Mac` in a JVM takes 32 to 37 ms with a class archive, and `SecureRandom` 11 to 15 ms, on a busy machine. A node pays that once,
before it listens. A proof takes 45 µs while interpreted. An HMAC written over `MessageDigest` would save the first figure, but would be our own cryptography.

**What stays open.** Frames are not signed, so whoever can relay a live connection between two nodes can take it over after the handshake. An impostor on a peer's port
gets one HMAC, and can test guesses of a weak secret. The manual says both.

**Later: a guess of the secret now costs a key derivation.** The tokens were one SHA-256 of `MARISOL_TOKEN` and public values, so one recorded handshake let a guess be tested with one hash and one HMAC.
`SharedSecret` now derives the key with 600,000 rounds of PBKDF2-HMAC-SHA-256, salted with `--hosts`. Each command pays that once; nodes get the derived token and pay nothing. Argon2 would resist
graphics cards better, but is not in the JDK. `HostListTest` compares the key with Python's.

Protecting the frames remains unbuilt. It needs a session key from the two nonces, and a sequence number and an AES-GCM tag on each write: 16 bytes and one cipher pass for every batch of frames,
a copy where frames are now written in place, a cipher state for each connection, and a new calibration of the simulation's CPU costs. None of that was measured. It would protect nothing against
someone on the same network while the rider API is open to them.

**Later: `--hosts` listened on every address.** The rider API and the metrics have no authentication, so a machine with a second, public interface exposed them. The default of `--bind` is now the host's own entry.
Two setups need `--bind` since: NAT, and a name that `/etc/hosts` maps to 127.0.1.1, as Debian does for the machine's own name. The second would have listened on loopback and waited for the others in silence,
so both exit 2 and name the option. `WholeChainCommandsIT.listensOnlyOnItsListedAddress` shows it.

**Tests.** `NettyTransportTest` plays an impostor, a replay of each proof and a reflection of each. With constant nonces, the replay of a challenge succeeds and its test fails.

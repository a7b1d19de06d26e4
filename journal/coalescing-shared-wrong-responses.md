# Coalescing shared wrong responses, shed a slow route and hung the proxy

Found by model testers, or documented as limits before.

## Who may get a response

| bug | fix |
|---|---|
| Five clients got the same `no-cache` token | A response that a shared cache must validate is not shared: `no-cache`, `Pragma`, `s-maxage=0`, and `max-age=0` without `public` |
| A service that identifies users by address returned another user's response | Another address gets a response only if it is marked for shared caches |
| A response could predate its client's own write | A read joins only a request that started after its client's last write was answered |
| Followers got a 504 that the leader's short deadline had caused (from reading) | A 5xx is not given to a follower whose timeout is over a quarter longer, which joins another leader |
| Ten reads that differed in `b3` made ten requests | The trace ids of the common tracers are excepted. `baggage` is not, since it carries user ids |

**Cause.** The key ignored the address and the deadline, and nothing checked afterwards whether they had mattered.

| option for the address | why not |
|---|---|
| Always in the key | No two clients would share |
| Hide it from the upstream | An allowlist may then see the proxy's own address, and trust it |
| Share once two addresses got equal bodies | Two anonymous users prove nothing about a third, and a timestamp disables it |
| **Require `public`, `max-age` or `s-maxage`** | Chosen. The proxy remembers each read's last answer, so that other addresses do not wait in vain. Remembering it by route let one unmarked redirect end the sharing of a public page, as a model tester showed |

| option for own writes | why not |
|---|---|
| Every read waits for the next request | Also covers other paths, but up to doubles the latency of every coalesced read |
| Any write ends all sharing | A busy service would share nothing |
| **The time of each client's last write, in a table of 65,536** | Chosen. A write through another proxy is still missed |

A 5xx is as public as the read's last answer. Before the first answer I kept it within one address, and a model tester's failing page got 1,987 upstream requests instead of 22. It is now shared then, so an error page that names its user can still reach another.

**Cost.** A route without caching headers now shares only within one address. The tables take about 1 MiB. Behind one address, every write counts for all its clients: 100 a second raised a hot page's upstream requests from 20 to 331. Reads no longer join once the response's head has arrived.

## A slow route was shed

With `--timeout 1s`, 96 of 117 reads of a 1.8 s route got 429. The leader resigned after the timeout, and its followers entered the gate with an expired deadline.

Followers of a late leader now elect another but keep waiting for the first, and take whichever response comes. The wait counts only against a timeout that the client has stated. The script now passes.
A leader whose client and followers have all left ends its request, so a hung upstream accumulates nothing.

## A stampede took 1 MB per follower

With 512 MiB, 1,015 of 1,016 reads of a 1 MB page timed out, and so did `/healthz` for 20 s. Netty copied the body into a direct buffer for every follower at once, and the loop slept while it waited for memory.

Each follower now gets 16 KiB pieces while it is writable, and a leader without followers makes no copy. The script now passes. Slices of one direct buffer were not built: TLS would encrypt the whole body for each follower at the flush.

## Tests

In `CoalescingTest`, these failed before: `sharesNoResponseThatIsPrivateOrEndless`, `anotherAddressGetsOnlyAPublicResponse`, `clientReadsItsOwnWriteAndOthersGoOnSharing`, `sharesAFailureUnlessTheLeadersTimeoutWasShorter`,
`ignoresATracingHeader`, `followersOfALateLeaderGetItsResponse` and `followersThatDoNotReadTakeNoCopyOfALargeBody`.
The test of the failure found that an exchange rewrites its request's timeout header, so the leader's timeout is read on arrival.

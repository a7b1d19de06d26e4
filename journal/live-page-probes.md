# The live page probes its gateways

**Problem.** The page inferred riders' fate from the gateways' counters. live-page-missed-failures.md patched that once for each fault type. A model tester
then limited one of two gateways to 0.01 cores: riders lost 48%, and the page said "The chain answers every request". A dead gateway showed "failed 0.0/s", and
404s showed as "No requests arrive".

**Cause.** A gateway counts only what it reads. No further counter can cover a request that waits in a socket.

**Options.**

- Turn the page amber during any fault of a gateway. That misses a gateway that is overloaded with no fault.
- Send real reads as probes. They would show as traffic, fill caches and draw on the store.
- Chosen: request `/healthz` of each gateway on a new connection every 500 ms. A reused connection would miss a gateway that has stopped accepting.
  The counters count as complete only while every gateway reports and its last six probes took under 100 ms. Sentences name who observed what.

Invalid requests have a counter of their own, since a gateway does read those.

**Result.** Real processes, 300 requests/s over two gateways, from a client that does not retry:

| case | answered | state | failed | slowest probe |
|---|--:|---|---|---|
| Healthy | 3,300 of 3,300 | serving | 0.0/s | 6 to 34 ms |
| Only 404s | 0 of 3,300 | rejecting, 299.5/s | 0.0/s | 5 to 10 ms |
| One gateway at 0.01 cores | 1,649 of 3,299 | failing | unknown | no answer |
| One gateway killed | 1,649 of 3,299 | failing | unknown | no answer |

**Open.** The page does not know a client's timeout, so an answer that came too late still counts as one. Requests that the HTTP server refuses before the API, such as with 431, are not counted.

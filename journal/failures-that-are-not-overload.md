# Three false verdicts on a user's service

A model tester found each with a loopback mock at 200 requests/s and 8,673 requests.

## Several addresses

The client resolved a name once and kept the first address. When that stopped, 4,589 requests were lost and the verdict was `collapsed`. Now none is lost.

- Treating each address as a URL of its own was rejected. The record fixes the number of URLs at the start, and addresses come and go.
- Marking an address as down would let riders share state. A refused connection costs one round trip, so every attempt finds out by itself, as curl does.
- Taking turns over both IP versions would send half of the load to an address that often has no route, or to the same server twice. The other version is only a fallback.
- An address that drops packets costs its share of attempts a timeout, until the name no longer has it. Racing connections would hide that, but many clients do not.

`URI` finds no host in a name with an underscore. The reader validates a copy with a letter in its place, and takes the host from the original.

## An expired token

2,961 requests got 401, and the healthy service was `collapsed`. Now a kind that does not recover makes the run `invalid` if over half of its losses after the
recovery window are 401, 403 or 407.

- "Any 401" would hide a real collapse behind one forbidden key.
- "Any 4xx" would excuse the 404s of a service that lost its data in the fault.
- A service that answers 401 because its own token store has collapsed is `invalid` too. The record cannot tell the two apart, and `invalid` is no pass.

## Errors inside a 200

Every reply had `errors` and a null price, and the run was `recovered` with no loss. Now it is `collapsed`, with 4,593 lost and the scenario unchanged.

Failing every JSON reply with an `errors` member would need no guess about the request. But it would parse every body of every service, and some REST
answers list errors as data. So the default follows from the request, and `expect.graphql` overrides it.

A path to one value is a JSON Pointer in another spelling, so Jackson evaluates it and no JSONPath library is needed. Conditions are a list and not a
mapping from paths, because `--set` splits keys at dots.

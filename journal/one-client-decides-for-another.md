# One client's timeout, path or cookies decided for others

Found by model testers, except where stated.

## A short `Request-Timeout-Ms` opened a healthy route's breaker

One client sent 150 ms to a route of 300 ms, and people behind the proxy lost 8.8%. With 510 ms on a route of 600 ms, the library's waiting room queued 335 of 350 people of another route.

**Cause.** The gate's measurements are shared, but each request counted as late by its own timeout. The breaker opened, and the room took its sheds for an overload.

**Fix.** In the measurements, a timeout counts as at least two baselines, or as the longest timeout that the gate has seen in 10 s if that is less. By Markov's inequality at most half of a healthy route's requests take twice their mean, and the breaker needs more.
The request's own deadline still decides whether it is shed. Both scripts now lose nobody.

| option | why not |
|---|---|
| Measure by the server's timeout | It may be 30 s or absent while every caller states 1 s, so a stall would be found that late |
| Two baselines without the cap | Changes services whose callers all have the same timeout |
| A larger factor | One caller with a long timeout would delay the detection of a stall for all |

My first version also sized the limit by that timeout, and never forgot the longest. A model tester sent one request with 10 s to a route of 750 ms, and 330 of the others' requests then missed their 1 s, against 31.
The limit now uses the stated timeouts, and 50 do (`FailureBreakerTest.longTimeoutOfOneClientMakesNoOtherLate`).

By reading, a busy client could also make 1 ms the room's usual timeout, after which its expired requests counted as sheds. The room now ignores timeouts of up to 25 ms.

**Cost.** Where timeouts differ, a stall of a route whose baseline exceeds half of the timeout is detected after two baselines. During a slowdown of over twofold, short timeouts count as failures until the baseline has followed.

A few fast requests with a long timeout could still [cut a slow route's goodput](long-timeouts-steered-the-limit.md).

**Tests.** `FailureBreakerTest.shortTimeoutsOfOneClientDelayNoOther` and `WaitingRoomTest.ignoresShedsOfAClientThatHasMadeItsShortTimeoutTheUsualOne` failed before.

## `/actuator/../api` was exempt

A bot that used this spelling was never shed, and people lost 906 of 906 requests; now 0.

**Cause.** The starter matched the raw URI, and the container selects a servlet by the resolved one. Matching only the resolved path would move the bug, since Spring selects a handler by the raw one.

**Fix.** A path that the container has changed is matched both ways, and gets the lower priority. The same mistake let `HEAD` escape a background route of `GET`, and `/a/../export` a background route of the proxy.
The proxy cannot know whether its upstream ignores case, so `/EXPORT` still has normal priority. **Cost:** a second match for such paths.

**Tests.** `StarterTest.spellingOfAPathGivesNoHigherPriority` and the proxy's `RouteTableTest` failed before.

## One client had many identities, or lost its own

| bug | before | after |
|---|---|---|
| `JSESSIONID=junk; JSESSIONID=valid` gave a bot a new identity for each request | People lost 617 of 1,235 | 0 |
| On Jetty with HTTP/2, only the first `Cookie` field was read | 0 of 40 browsers admitted | 40 |
| A port in `X-Forwarded-For` was part of the identity | Admitted browsers were queued again | 0 of 1,629 |
| A client whose first two requests overlapped got no admission ticket | It waited again at another proxy | The first request gets it |
| A script of another origin could not read `Queue-Ticket` | From reading | Each ticket comes with `Access-Control-Expose-Headers` |

**Cause.** `ClientIdentity` took one value of one field as it was spelled. The ticket depended on the client's count of requests at the time of the response, not of the arrival.

**Fix.** It reads every field, and removes quotes, percent-encoding and the port. A request with two different values is identified by its address: the last value would fail for a service that authenticates the first.

**Cost.** Browsers that hold two cookies of the name, for different paths, share their address's count.

**Tests.** `ClientIdentityTest`, `AdmissionFilterTest.identityIsReadFromEveryCookieField`, `WaitingRoomTest.clientWhoseFirstRequestsOverlapGetsAnAdmissionTicket` and `StarterTest.demotesHeavyClientAndQueuesShedOne` failed before.

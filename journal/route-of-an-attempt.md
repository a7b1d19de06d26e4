# The route of an attempt

**Problem.** A restart of one booking node beside an overloaded store left `shed_latency` unknown for a correct chain: 81 and 201 undecided
failures in two simulations, at 8 and 2 times the load. delay-of-unused-booking-node.md shows that riders alone cannot decide these. Only the gateway knows the route.

**Options.** They were compared by reading, and only the last was built.

| option | cost | why not |
|---|---|---|
| A header on every reply | An HPACK field for each answer. A changing value clears the cached header blocks | Answers need no excuse |
| A log of routes in each gateway, joined by request id | An id on the wire, a file for each gateway, a join in the checker | A killed gateway loses its tail |
| A member on every refusal | Refusals lose their prebuilt bytes | A refusal must cost far less than an answer |
| A member on a forwarded refusal that took over 25 ms | Two field writes for each forwarded call, and one byte for each failure in the history | Chosen |

A timeout has no reply, and so no route. It needs none: faults that another booking node would avoid add at most a quarter of the timeout,
which never explains one.

**Inside the gateway.** A reply passes five handlers that test for `Refusal`, and the near cache turns it into an exception. Wrapping it at the
load balancer would have changed them all. `RouteReporter` instead holds the ending call in a field while its reply is delivered. If a handler ever
defers a reply, the route is missing and the promise is `unknown` again, never wrongly `pass`. `BookingRouteTest` covers both ways through the gateway.

**Result.** The simulation at twice the load passes. So did one run of it on real processes, with 233 exempt failures and no late one.

**In the checker.** The route only decides what was undecided, and can withdraw the excuse of a delay. Nothing that failed before passes now. So a refusal behind a restarted
node that is not its key's home still fails, although the route shows it: excusing it would have widened an exemption.

**Any node of the route.** That limit failed a correct chain, since a gateway sends some of a busy node's keys to others, and cannot know which node is about to restart. The home node only ever stood in for the unknown route.
A recorded route now decides alone: an undetectable fault of any node on it can excuse the refusal. Without a route nothing changed. `ExemptionTest` had expected `fail` for this case. It now expects `pass`, and has four new cases that must still fail:
a route that avoids the restarted node, an empty route, an unknown route, and an attempt sent after the restart could be detected.

# A verdict on a user's service that can gate a release

## Problem

Collapses were found, but broken services passed with exit status 0: one that redirected every order to a sorry page,
and one whose critical 1% got a 500 for good. Failures that overload does not explain, such as 401, were reported as
overload. Commands could outlive a run, and secrets reached their logs.

## Rare kinds of request

A class with under 200 requests in 10 s was pooled with the other, so that noise could not fail a run. That hid it
completely. The chain's bookings hid the same way: a test even asserted `recovered` for 19 bookings/s of which 30% were
lost for good.

| option | why not, or the result |
|---|---|
| The rule for shards: over half lost, and at least five | Misses 30% loss, and a dead kind at under 0.5 requests/s |
| Windows of 200 requests however long | At 2 requests/s a window is the whole run, and dilutes the last 10 s |
| Windows of 20 requests | By a binomial estimate, 19 requests/s with the allowed 1% loss would fail one run in six |
| 200 requests, or 10 s and 20 requests; under 90% and at least three lost, or all | Chosen. Dense classes are judged as before |

A window never widens backward into the recovery window, or losses during the trigger would count against the end of the
run. A kind with no request after the recovery window, and no proof of health within it, makes the run invalid.

## Bodies

`body_contains` applies to 2xx responses only, unless none is expected. Applied to all, `status: [200, 404]` could not be
combined with it, since the 404 has another body.

## Answered ids

The file for `verify` includes the probes, the warm-up and late answers. They are acknowledgements like any other, and
without them a count of rows could never match. So they are collected at the clients and not from the history, which
has only the measured period.

## Commands

Each command leads its own session. A signal to the group of `marisol` then misses a running `stop`, and the children of
`start` can be found by their group after `start` has exited, which `ProcessHandle.descendants` cannot. The price is that
SIGKILL of that group would leave `start` running, so a shell in another session waits for the end of a pipe from the JVM
and then runs `stop`. `start` is held until that shell exists.

What a successful `start` without `stop` leaves behind is named and not killed: it may be the restarted service.

## Secrets

Logs were rewritten after the fault, so a late writer or a log too large for the heap kept the secret. Filtering in a
thread of `marisol` was rejected: the JDK closes a child's pipe when the child exits, and a server that `reset` started in
the background would die of SIGPIPE. The filter is a small process that lives as long as any writer.

A JVM prints `JAVA_TOOL_OPTIONS` when it starts, which put the trust store's password in the logs of the generator and the
host monitor. TLS properties now reach them in other variables.

## The safe load

Bisecting the default range, a hundredth to twice the rate, would spend three of eight runs far below the user's own
estimate. Starting at that estimate and doubling or halving brackets any safe load from a sixteenth to twice of it
within 11%, in a seeded test of 500 values.

## The example's sweep

`examples/seat-service/run sweep table-lock none` took eight runs and ten minutes, once. It tried 450, 225, 113, 56.5, 79.9, 95, 104 and 108
requests/s, and found 104 safe. `reset` restored the service after both collapses. At `POOL_SIZE=1`, the library was safe at 150 and at 300,
the end of the range. Without it, that size collapsed down to 37.5, and the next run was invalid because other work exhausted the host's CPU.

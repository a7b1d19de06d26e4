# Bugs that the last review of 0.4.0 left open

`BacklogHold` was deleted; see [reset-bookings-have-an-unknown-outcome.md](reset-bookings-have-an-unknown-outcome.md).

Model testers found each, on real processes except where noted. No fix was tried, and none has a test unless one is named. Each regression was kept because the bug that its commit fixed was worse, or as rare.

| bug | cause | regression of |
|---|---|---|
| 60 of 494 new bookings timed out at a throttled gateway after a pause | `BacklogHold.isReleased` waits until no `PING` is open, and they overlap | ae44398e |
| 219 of 300 correctly dated bookings were refused after a pause | `BacklogHold` anchors the client's clock on one request, which was late | ae44398e |
| 164 of 1,200 bookings were saved that were reset in a second short pause | The first pause's acknowledgement releases them | |
| A stall of over 1 s beside a stale route sends a replacement of five to its gate | `Members.isUnreachable` takes the follower's own stall for silence | 1e0f8146 |
| A shed emitter keeps its permit for 5 s | The failure of an asynchronous dispatch counts as abandoned work | 1ba9f856 |
| A blocking loader's gRPC call is never cancelled | `CacheLoader.blocking` does not attach the cancellable context | |
| A linear ramp from 5 to 42,000/s passes, and collapses later (simulated) | `Scenario.streamRefillStarts` uses the first point above ten times the initial rate, not the crossing. `RelapseTest` has an expected failure | |
| A replayed ramp with a fault no longer fits 2 cores | `shiftsExpiry` takes a slow ramp for a spike | a3ade337 |
| A title row `scale,1000` is ignored, and `M` under `size` is refused | The patterns of `RateNote` and `RateLabel` | a3ade337, in part |
| A pause of a restarting node is reported as applied | The check reads only the killed nodes | |

`hungLoadIsCancelledAtLoadTimeout` is less strict than the test that it replaced: the load's gRPC context no longer has a deadline, so nothing asserts one.

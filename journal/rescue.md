# Switching controls in a collapse

## Problem

Controls were fixed when a node started, so the testbed showed prevention and never a recovery. The goal was 90% goodput
within 3 s of a switch, and within 10 s from an empty cache.

## What a switch replaces

- **Rebuild the whole node and drop its work.** This is a restart by another name: any switch, even to the same settings,
  would empty the queues and get credit for it. Not built.
- **Give every control a mode.** Coalescing, failover and the near cache change a service's structure, and each new control
  would need a transition of its own. Not built.
- **Keep the resources, and replace the stateless services.** The stage, its queue and the static pool outlast a switch.
  A gateway or booking service is built anew, and the old one finishes its requests. `ScopedEnvironment` then ends its
  timers and connections, so no service needs a stop method. Chosen. A test checks that an irrelevant switch leaves the chain collapsed.

## Recovery on real processes

The simulation recovers from `store-slowdown` at once, since computation is free there. Real processes did not. Seconds
from the switch, one run each, with seed 11 on four hosts of 8 cores:

| step | `store-slowdown` | `surge` |
|---|---|---|
| Every queue kept | 2.8 | 5.8 |
| A pool that admission replaces refuses its queue | 1.6 | over 6 (invalid run) |
| Gateways use ZGC | not run | 4.3 |
| Warm up under `on` as well; reverted | not run | about 3.8 (invalid run) |

Other changes to the chain landed between the first two rows, the near cache among them. The invalid runs had a generator
that fell behind during the surge, so their times are read from the timeline.

With every queue kept, the old booking services sent 130,000 to 300,000 retries a second for abandoned requests. Refusing
the pool's queue cut that to about 5,000.

A collapsed gateway holds its abandoned requests for 10 s or more, and spent 50% to 65% of its time in young collections
that copied them. Only runs that switch get ZGC, so that `off` and `on` keep one collector for their CPU figures.

A wrong guess: the rest of the delay in `surge` was the JIT compiling the controls for the first time. Compiling them in
the warm-up gained about half a second in one run, doubled the warm-up, and is nothing that an operator has. It was not kept.

`surge` misses the goal, at 4.8 s. Its gateways stay at 100% for three seconds while riders resend every 503 at once, and
the store is not full. A gateway's profile is flat, with the completion of old calls on top (10%). Not tried: dropping
expired requests without a reply, which the HTTP layer's stream accounting does not allow for.

## The runbook

A throttle alone was expected to work, and did not. Admitting 2% of attempts is still eleven times the store's capacity
after two layers of retries. Admitting nothing for 20 s left the store at 100%, because each retry joins the booking
tier's queue again with a new 10 s timeout. It works together with a restart of the gateways and the booking tier, and a
release in steps.

## The evening release

With a ramp of 5 s, the chain without controls survived the start of the release. It collapsed at the end, when 45,000
requests/s returned to the other days. That tested an artifact of the model, so the shipped scenario steps up at once
and returns to the quiet rate.

# `--controls on` gave a service another load

**Found by** model testers, except for the timeout, which I found while reading the code.

| how it showed | cause | fix |
|---|---|---|
| A name with two addresses got 852 and 850 requests directly, and 396 and 0 behind the proxy | Riders take turns over addresses, and an upstream keeps to one | One upstream for each address: 852 and 852 |
| An https service that enforces TLS by `X-Forwarded-Proto` answered 301 | The proxy described its own plain loopback listener | A run's proxy adds only a missing `X-Forwarded-For` |
| Orders for a key with a slash had priority 127, not 254 | `{key}` became one `*` | One route for each arrangement of slashes among the keys and variables |
| A population with a longer `rider.timeout` would be cut off | The proxy had the scenario's timeout | The longest of the welcome populations |
| A fault ran although one of two URLs was dead from the start | The probe went through the proxy, which avoids dead upstreams | The probe has a proxy of its own in front of each URL |
| `sweep --variant` sent 1,514 requests directly for a variant with `controls: on` | The sweep had its own runner, without the wrapper that starts the proxy | `ProcessRunner` starts it, so no caller can leave it out |
| `sweep` ignored `max_lost_bookings` if any entry of `expect` was a collapse | It dropped all of `expect` | It replaces only the verdicts |
| `sweep --scale 0.2` certified 400 requests/s after sending at most 98 | It reported the rate before scaling | Exit 2 |

**Options for the addresses.** Fixing each upstream to an address at the start would break a fault that replaces a container. An upstream stands for a position among the name's sorted addresses instead, and follows changes.
One proxy for each URL would keep every request at its rider's address, but would leave out the balancer, which is one of the controls under test.

**A wrong turn.** I first sent no forwarding header at all. Users and tests recognize the proxy by `X-Forwarded-For`, whose value is true, so it stays.
I also first probed without any proxy. That found the dead URL, but a run with controls on then had requests that bypassed them, which two of the testers' scripts detected.

**Cost.** An address that a name gains during the run gets no load behind the proxy. A redirect to one of several URLs is balanced like any other request.

**Tests.** `RunProxyTest`, `ServiceSweepRunTest`, and in `OwnServiceIT` `comparesTheSameLoadWithoutAndWithTheProxy`, `runsNoFaultBehindTheProxyIfOneUrlIsDown` and `sweepSendsAVariantWithControlsOnThroughTheProxy`.

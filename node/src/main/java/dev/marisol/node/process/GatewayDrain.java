package dev.marisol.node.process;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.node.http.RiderApi;
import dev.marisol.services.membership.ChainMembership;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a gateway that has left the membership for its stop, for clients that do not follow the
 * membership. Its health check fails at once. It refuses requests after {@link
 * ChainMembership#ADOPTION_NANOS}, so that none is executing when it is stopped. Confined to the
 * gateway's event loop.
 */
final class GatewayDrain {
  private final int gatewayIndex;
  private final Scheduler loop;
  private final RiderApi api;

  /** A new process is no member yet either, but must serve as soon as any client adds it. */
  private boolean wasMember;

  private @Nullable Timer refusalTimer;

  GatewayDrain(int gatewayIndex, Scheduler loop, RiderApi api) {
    this.gatewayIndex = gatewayIndex;
    this.loop = loop;
    this.api = api;
  }

  void setMembership(ChainMembership membership) {
    boolean isMember = membership.gateways().listMembers().contains(gatewayIndex);
    if (wasMember && !isMember) {
      api.setState(RiderApi.State.LEAVING);
      refusalTimer =
          loop.schedule(
              ChainMembership.ADOPTION_NANOS, () -> api.setState(RiderApi.State.REFUSING));
    } else if (isMember && refusalTimer != null) {
      refusalTimer.cancel();
      api.setState(RiderApi.State.SERVING);
    }
    wasMember = isMember;
  }
}

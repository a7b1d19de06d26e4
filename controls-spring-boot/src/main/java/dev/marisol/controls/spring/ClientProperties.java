package dev.marisol.controls.spring;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.fairness.ClientGate;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.fairness.WaitingRoom;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code marisol.clients} properties.
 *
 * @param fairness whether the heaviest clients are shed first, which keeps bots from displacing
 *     people. Off by default, because the heaviest caller of an inner service is often its most
 *     important one. Turn it on where people call the service. See journal/fairness.md
 * @param header the header that identifies a client; without it the cookie, and then the address
 * @param cookie the cookie that identifies a client
 * @param burst the recent requests up to which a client is light
 * @param waitingRoomKey a secret of at least 16 bytes, the same on every instance. With it, new
 *     clients wait in an overload, so that begun journeys finish. Set it if your clients are
 *     browsers or keep a ticket. See journal/waiting-room.md
 */
@ConfigurationProperties(prefix = "marisol.clients", ignoreUnknownFields = false)
public record ClientProperties(
    boolean fairness,
    @Nullable String header,
    @Nullable String cookie,
    @DefaultValue("" + ClientRanker.DEFAULT_BURST_COUNT) int burst,
    @Nullable String waitingRoomKey) {

  ClientGate createGate() {
    return new ClientGate(
        fairness ? new ClientRanker(burst, NanoClock.SYSTEM, InstantSource.system()) : null,
        waitingRoomKey == null
            ? null
            : new WaitingRoom(waitingRoomKey.getBytes(StandardCharsets.UTF_8)));
  }

  ClientIdentity createIdentity() {
    return new ClientIdentity(header, cookie);
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return "ClientProperties[fairness=%s, header=%s, cookie=%s, burst=%d]"
        .formatted(fairness, header, cookie, burst);
  }
}

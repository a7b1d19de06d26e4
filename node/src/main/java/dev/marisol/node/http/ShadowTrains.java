package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.services.settings.Inventory;
import java.util.UUID;

/**
 * How paths name the trains that take the warm-up's traffic. Their numbers start at a secret, so no
 * rider can reach them.
 *
 * @param firstNumber the number of the shadow of train 0
 */
public record ShadowTrains(long firstNumber) {
  private static final long MIN_NUMBER = 1L << 61;

  /** Derives the numbers from the token of a run, which they do not reveal. */
  public static ShadowTrains deriveFrom(String token) {
    long hash =
        UUID.nameUUIDFromBytes(("shadow trains " + token).getBytes(UTF_8))
            .getLeastSignificantBits();
    return new ShadowTrains(MIN_NUMBER + Math.floorMod(hash, MIN_NUMBER));
  }

  /** Returns the number by which a path names the real or shadow train of {@code key}. */
  public long getTrainNumber(Inventory inventory, int key) {
    int train = inventory.getTrain(key);
    return train < inventory.trains() ? train : firstNumber + train - inventory.trains();
  }
}

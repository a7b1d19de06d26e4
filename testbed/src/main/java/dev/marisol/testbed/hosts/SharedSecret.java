package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Turns {@code MARISOL_TOKEN} into the key from which every token of a chain derives. Whoever
 * records a handshake can test guesses of the secret, so each guess must cost a whole derivation.
 * See journal/mutual-handshake.md.
 */
public final class SharedSecret {
  private static final int MIN_LENGTH = 16;
  private static final int ITERATION_COUNT = 600_000;
  private static final int KEY_BITS = 256;

  private SharedSecret() {}

  /**
   * Returns the key in hexadecimal, by PBKDF2 with HMAC-SHA-256.
   *
   * @param hostEntries the entries of {@code --hosts}. They are the salt, so that guesses for one
   *     chain are of no use for another
   * @throws IllegalArgumentException if {@code secret} is too short
   */
  public static String deriveKey(String secret, List<String> hostEntries) {
    if (secret.length() < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "MARISOL_TOKEN must be a secret of at least %d characters, the same on every host, got %d"
              .formatted(MIN_LENGTH, secret.length()));
    }
    byte[] salt = ("marisol/" + String.join(",", hostEntries)).getBytes(UTF_8);
    try {
      return HexFormat.of()
          .formatHex(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(
                      new PBEKeySpec(secret.toCharArray(), salt, ITERATION_COUNT, KEY_BITS))
                  .getEncoded());
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK lacks PBKDF2WithHmacSHA256", exception);
    }
  }
}

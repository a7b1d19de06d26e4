package dev.marisol.controls.fairness;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a {@link Ticket} and its text: its components and 128 bits of their HMAC-SHA256,
 * in hexadecimal. The signature also covers the client id, so only its owner can use a ticket. Not
 * thread-safe.
 */
final class TicketSigner {
  static final int MIN_KEY_BYTES = 16;

  private static final String ALGORITHM = "HmacSHA256";
  private static final int FIELD_BYTES = 2 * Long.BYTES + 1;
  private static final int SIGNATURE_BYTES = 16;
  private static final int TEXT_LENGTH = 2 * (FIELD_BYTES + SIGNATURE_BYTES);
  private static final HexFormat HEX = HexFormat.of();

  private final Mac mac;

  TicketSigner(byte[] key) {
    if (key.length < MIN_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key must have at least " + MIN_KEY_BYTES + " bytes, got " + key.length);
    }
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every Java platform must provide " + ALGORITHM, exception);
    }
  }

  String formatTicket(Ticket ticket, long clientId) {
    return HEX.formatHex(signTicket(ticket, clientId));
  }

  /** Returns null unless {@code text} is a ticket that this key has signed for {@code clientId}. */
  @Nullable Ticket parseTicket(@Nullable CharSequence text, long clientId) {
    if (text == null
        || text.length() != TEXT_LENGTH
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      return null;
    }
    byte[] bytes = HEX.parseHex(text);
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    Ticket ticket = new Ticket(fields.getLong(), fields.getLong(), fields.get() != 0);
    return MessageDigest.isEqual(bytes, signTicket(ticket, clientId)) ? ticket : null;
  }

  private byte[] signTicket(Ticket ticket, long clientId) {
    byte[] signed =
        ByteBuffer.allocate(FIELD_BYTES + Long.BYTES)
            .putLong(ticket.arrivalMillis())
            .putLong(ticket.admissionMillis())
            .put((byte) (ticket.isCounted() ? 1 : 0))
            .putLong(clientId)
            .array();
    byte[] bytes = Arrays.copyOf(signed, FIELD_BYTES + SIGNATURE_BYTES);
    System.arraycopy(mac.doFinal(signed), 0, bytes, FIELD_BYTES, SIGNATURE_BYTES);
    return bytes;
  }
}

package dev.marisol.runtime.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.runtime.fault.NetworkFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The three packets with which both ends of a connection prove that they know the run's token,
 * without sending it. Confined to the event loop of its transport.
 *
 * <ol>
 *   <li>The client's <i>hello</i>: the wire format, both node indexes, a nonce and a proof.
 *   <li>The server's <i>challenge</i>: a second nonce and a proof.
 *   <li>The client's <i>response</i>: a proof. Frames follow it at once, so a client waits for one
 *       round trip.
 * </ol>
 *
 * <p>A proof is the HMAC-SHA256, keyed with the token, of the packet's number and of all fields so
 * far. The number and the indexes keep a proof from being reflected to its sender, and the
 * receiver's nonce keeps it from being replayed. A hello can be replayed, so it opens nothing. Its
 * proof only denies a stranger the challenge, against which guesses of the token could be tested.
 */
final class Handshake {
  static final int MAX_BYTES = 512;

  /** "MRS" and the version of the wire format. */
  private static final int FORMAT = 0x4d525302;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int NONCE_BYTES = 16;
  private static final int HELLO_FIELD_BYTES = 3 * Integer.BYTES + NONCE_BYTES;
  private static final byte HELLO = 1;
  private static final byte CHALLENGE = 2;
  private static final byte RESPONSE = 3;

  private final int localIndex;
  private final int nodeCount;
  private final Mac mac;
  private final SecureRandom random = new SecureRandom();

  Handshake(int localIndex, int nodeCount, String token) {
    this.localIndex = localIndex;
    this.nodeCount = nodeCount;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(token.getBytes(UTF_8), MAC_ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every JDK has " + MAC_ALGORITHM, exception);
    }
  }

  Exchange createExchange() {
    return new Exchange();
  }

  /**
   * One end of one connection's handshake. Each method that reads a packet throws {@link
   * IllegalArgumentException} or {@link IndexOutOfBoundsException} if the packet is invalid.
   */
  final class Exchange {
    /** The fields of the hello, and then the server's nonce. */
    private final ByteBuffer fields = ByteBuffer.allocate(HELLO_FIELD_BYTES + NONCE_BYTES);

    /** Returns whether this end has created or verified the hello. */
    boolean hasHello() {
      return fields.position() > 0;
    }

    byte[] createHello(int serverIndex) {
      fields.putInt(FORMAT).putInt(localIndex).putInt(serverIndex).put(createNonce());
      return createPacket(HELLO, 0);
    }

    /** Returns the node index of the client, or {@link NetworkFaults#EXTERNAL_CLIENT}. */
    int readHello(ByteBuf packet) {
      int format = packet.getInt(packet.readerIndex());
      if (format != FORMAT) {
        throw new IllegalArgumentException("unknown wire format " + Integer.toHexString(format));
      }
      readPacket(HELLO, HELLO_FIELD_BYTES, packet);
      int clientIndex = fields.getInt(Integer.BYTES);
      int serverIndex = fields.getInt(2 * Integer.BYTES);
      if (clientIndex < NetworkFaults.EXTERNAL_CLIENT
          || clientIndex >= nodeCount
          || serverIndex != localIndex) {
        throw new IllegalArgumentException(
            "node %d of %d got a handshake from node %d for node %d"
                .formatted(localIndex, nodeCount, clientIndex, serverIndex));
      }
      return clientIndex;
    }

    byte[] createChallenge() {
      fields.put(createNonce());
      return createPacket(CHALLENGE, HELLO_FIELD_BYTES);
    }

    void readChallenge(ByteBuf packet) {
      readPacket(CHALLENGE, NONCE_BYTES, packet);
    }

    byte[] createResponse() {
      return createPacket(RESPONSE, fields.position());
    }

    void readResponse(ByteBuf packet) {
      readPacket(RESPONSE, 0, packet);
    }

    /** Returns the fields from {@code fieldOffset} on, followed by the proof. */
    private byte[] createPacket(byte packetNumber, int fieldOffset) {
      byte[] newFields = Arrays.copyOfRange(fields.array(), fieldOffset, fields.position());
      return ByteBuffer.allocate(newFields.length + mac.getMacLength())
          .put(newFields)
          .put(computeProof(packetNumber))
          .array();
    }

    private void readPacket(byte packetNumber, int fieldBytes, ByteBuf packet) {
      fields.put(ByteBufUtil.getBytes(packet.readSlice(fieldBytes)));
      if (!MessageDigest.isEqual(computeProof(packetNumber), ByteBufUtil.getBytes(packet))) {
        throw new IllegalArgumentException("the remote end's token differs from this run's");
      }
    }

    private byte[] computeProof(byte packetNumber) {
      mac.update(packetNumber);
      mac.update(fields.array(), 0, fields.position());
      return mac.doFinal();
    }

    private byte[] createNonce() {
      byte[] nonce = new byte[NONCE_BYTES];
      random.nextBytes(nonce);
      return nonce;
    }
  }
}

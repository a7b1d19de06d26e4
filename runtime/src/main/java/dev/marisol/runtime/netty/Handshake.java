package dev.marisol.runtime.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.security.MessageDigest;

/**
 * The first packet in each direction: the wire format's version, both node indexes and the run's
 * token. The accepting node sends its own only after it has verified the connecting node's.
 */
final class Handshake {
  static final int MAX_BYTES = 512;

  /** "MRS" and the version of the wire format. */
  private static final int FORMAT = 0x4d525301;

  private final int localIndex;
  private final int nodeCount;
  private final byte[] token;

  Handshake(int localIndex, int nodeCount, String token) {
    this.localIndex = localIndex;
    this.nodeCount = nodeCount;
    this.token = token.getBytes(UTF_8);
    int maxTokenBytes = MAX_BYTES - 3 * Integer.BYTES;
    if (this.token.length > maxTokenBytes) {
      throw new IllegalArgumentException(
          "token must have at most " + maxTokenBytes + " bytes, got " + this.token.length);
    }
  }

  void write(int remoteIndex, ByteBuf output) {
    output.writeInt(FORMAT).writeInt(localIndex).writeInt(remoteIndex).writeBytes(token);
  }

  /**
   * Verifies a remote end's handshake and returns its node index.
   *
   * @throws IllegalArgumentException if the remote end is not a node of this run that dialed this
   *     node
   */
  int verify(ByteBuf input) {
    int format = input.readInt();
    int sourceIndex = input.readInt();
    int destinationIndex = input.readInt();
    if (format != FORMAT) {
      throw new IllegalArgumentException("unknown wire format " + Integer.toHexString(format));
    }
    if (!MessageDigest.isEqual(token, ByteBufUtil.getBytes(input))) {
      throw new IllegalArgumentException("the remote end's token differs from this run's");
    }
    if (sourceIndex < 0 || sourceIndex >= nodeCount || destinationIndex != localIndex) {
      throw new IllegalArgumentException(
          "node %d of %d got a handshake from node %d for node %d"
              .formatted(localIndex, nodeCount, sourceIndex, destinationIndex));
    }
    return sourceIndex;
  }
}

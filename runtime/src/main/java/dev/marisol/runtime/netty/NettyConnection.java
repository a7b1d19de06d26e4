package dev.marisol.runtime.netty;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.fault.NetworkFaults;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between nodes. It carries packets with a 4-byte length prefix: a {@link
 * Handshake}, then frames. Invalid input closes the connection.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  /** The {@code remoteIndex} of an accepted connection before its handshake. */
  static final int UNKNOWN_REMOTE = Integer.MIN_VALUE;

  static final int MAX_FRAME_BYTES = 16 << 20;
  private static final int MAX_UNSENT_BYTES = 64 << 20;

  /** What the connections of one transport share. */
  record Endpoint(
      NettyEventLoop loop,
      Handshake handshake,
      FrameCodec codec,
      NetworkFaults faults,
      boolean isFailStop) {}

  private final Endpoint endpoint;
  private final Channel channel;
  private final WriteBatcher batcher;
  private final ConnectionLifecycle lifecycle;
  private final boolean isClient;
  private int remoteIndex;

  /** The start of a packet whose end has not arrived, or null. */
  private @Nullable ByteBuf partialPacket;

  /** Null once the handshake is complete. */
  private Handshake.@Nullable Exchange exchange;

  NettyConnection(
      Endpoint endpoint, Channel channel, int remoteIndex, ConnectionLifecycle lifecycle) {
    this.endpoint = endpoint;
    this.channel = channel;
    this.remoteIndex = remoteIndex;
    this.lifecycle = lifecycle;
    isClient = remoteIndex != UNKNOWN_REMOTE;
    exchange = endpoint.handshake().createExchange();
    batcher = WriteBatcher.install(endpoint.loop(), channel, MAX_UNSENT_BYTES);
    batcher.setFaults(endpoint.faults());
  }

  @Override
  public void send(Frame frame) {
    if (endpoint.faults().affects(remoteIndex)) {
      endpoint.faults().send(remoteIndex, () -> writeFrame(frame));
    } else {
      writeFrame(frame);
    }
  }

  @Override
  public void close() {
    Sockets.close(channel);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isClient) {
      writeUnlessBlocked(requireNonNull(exchange).createHello(remoteIndex));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.closeOnException(endpoint.loop(), channel, cause);
  }

  /** Decodes in the loop's receive buffer, and copies only a packet that spans two reads. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    batcher.recordRead();
    try {
      if (partialPacket != null) {
        completePacket(partialPacket, input);
      }
      readPackets(input);
      if (input.isReadable() && channel.isOpen()) {
        partialPacket = channel.alloc().directBuffer(input.readableBytes()).writeBytes(input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releasePartialPacket();
  }

  private void completePacket(ByteBuf packet, ByteBuf input) {
    while (input.isReadable() && countMissingBytes(packet) > 0) {
      packet.writeBytes(input, Math.min(input.readableBytes(), countMissingBytes(packet)));
    }
    if (countMissingBytes(packet) == 0) {
      readPackets(packet);
      releasePartialPacket();
    }
  }

  private void releasePartialPacket() {
    if (partialPacket != null) {
      partialPacket.release();
      partialPacket = null;
    }
  }

  private void readPackets(ByteBuf input) {
    while (channel.isOpen() && countMissingBytes(input) <= 0) {
      endpoint.loop().recordInput();
      readPacket(input, input.readInt());
    }
  }

  /** Returns what the first packet of {@code input} lacks, or else its length prefix. */
  private int countMissingBytes(ByteBuf input) {
    int bodyBytes = input.readableBytes() - Integer.BYTES;
    if (bodyBytes < 0) {
      return -bodyBytes;
    }
    int length = input.getInt(input.readerIndex());
    checkLength(length, lifecycle.isOpen() ? MAX_FRAME_BYTES : Handshake.MAX_BYTES);
    return length - bodyBytes;
  }

  /** Narrows {@code input} to the packet, which costs less than reading through a slice. */
  private void readPacket(ByteBuf input, int length) {
    int inputEnd = input.writerIndex();
    int packetEnd = input.readerIndex() + length;
    input.writerIndex(packetEnd);
    try {
      if (exchange != null) {
        readHandshake(exchange, input);
      } else if (FrameCodec.isWriteInterval(input)) {
        batcher.adoptInterval(FrameCodec.decodeWriteInterval(input));
      } else {
        deliverFrame(endpoint.codec().decode(input));
      }
    } finally {
      input.setIndex(packetEnd, inputEnd);
    }
  }

  private void deliverFrame(Frame frame) {
    if (frame instanceof Frame.Request && !endpoint.isFailStop()) {
      lifecycle.deliverUnguarded(frame);
    } else {
      lifecycle.deliver(frame);
    }
  }

  private void readHandshake(Handshake.Exchange pending, ByteBuf packet) {
    if (isClient) {
      pending.readChallenge(packet);
      writeHandshakePacket(pending.createResponse());
    } else if (pending.hasHello()) {
      pending.readResponse(packet);
    } else {
      remoteIndex = pending.readHello(packet);
      writeUnlessBlocked(pending.createChallenge());
      return;
    }
    exchange = null;
    batcher.enablePacing(/* isServer= */ !isClient, this::writeInterval);
    lifecycle.open(this);
  }

  /** A partition drops {@code packet}, and the client then closes after its connect timeout. */
  private void writeUnlessBlocked(byte[] packet) {
    if (!endpoint.faults().isBlocked(remoteIndex)) {
      writeHandshakePacket(packet);
    }
  }

  private void writeHandshakePacket(byte[] packet) {
    if (channel.isOpen()) {
      batcher.getBuffer().writeInt(packet.length).writeBytes(packet);
    }
  }

  private void writeFrame(Frame frame) {
    if (channel.isOpen()) {
      ByteBuf output = batcher.getBuffer();
      int start = beginPacket(output);
      endpoint.codec().encode(frame, output);
      endPacket(output, start);
      if (isClient) {
        batcher.recordRequest();
      }
    }
  }

  private void writeInterval(long intervalNanos) {
    ByteBuf output = batcher.getBuffer();
    int start = beginPacket(output);
    FrameCodec.encodeWriteInterval(intervalNanos, output);
    endPacket(output, start);
  }

  private static int beginPacket(ByteBuf output) {
    return output.writeInt(0).writerIndex();
  }

  private static void endPacket(ByteBuf output, int start) {
    int length = output.writerIndex() - start;
    checkLength(length, MAX_FRAME_BYTES);
    output.setInt(start - Integer.BYTES, length);
  }

  private static void checkLength(int length, int maxLength) {
    if (length < 0 || length > maxLength) {
      throw new IllegalArgumentException(
          "packet length must be in [0, " + maxLength + "], got " + length);
    }
  }
}

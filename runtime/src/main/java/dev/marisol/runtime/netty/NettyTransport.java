package dev.marisol.runtime.netty;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.MessageCodec;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.fault.NetworkFaults;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Socket connections between the nodes of one run. Confined to its event loop. */
public final class NettyTransport implements Transport {
  private static final int MAX_CONNECTIONS = 4096;

  /** Connections that may await their handshake, besides one for each node. */
  public static final int MAX_EXTRA_HANDSHAKES = 128;

  private final Settings settings;
  private final BackgroundResolver resolver = new BackgroundResolver();
  private final NettyConnection.Endpoint endpoint;
  private final CompletableFuture<SocketAddress> boundAddress = new CompletableFuture<>();

  /** The accepted connections without a valid handshake, oldest first. */
  private final Set<Channel> unverifiedChannels = new LinkedHashSet<>();

  /** The open and pending connections that this node has dialed, with the node index of each. */
  private final Map<Channel, Integer> dialedChannels = new HashMap<>();

  private int acceptedCount;

  /**
   * A node's identity and its view of the run.
   *
   * @param localIndex this node, or {@link NetworkFaults#EXTERNAL_CLIENT} for a tool that only
   *     connects
   * @param addressOfNode the address of a remote end, by node index
   * @param token the secret that both ends of a connection must prove that they know
   */
  public record Settings(
      int localIndex,
      int nodeCount,
      SocketAddress bindAddress,
      IntFunction<SocketAddress> addressOfNode,
      String token) {}

  /** Creates a transport on which an exception of a request's handler ends the loop. */
  public NettyTransport(
      NettyEventLoop loop, MessageCodec codec, NetworkFaults faults, Settings settings) {
    this(loop, codec, faults, settings, /* isFailStop= */ true);
  }

  /** Unless {@code isFailStop}, such an exception only closes the request's connection. */
  public NettyTransport(
      NettyEventLoop loop,
      MessageCodec codec,
      NetworkFaults faults,
      Settings settings,
      boolean isFailStop) {
    this.settings = settings;
    Handshake handshake =
        new Handshake(settings.localIndex(), settings.nodeCount(), settings.token());
    endpoint =
        new NettyConnection.Endpoint(loop, handshake, new FrameCodec(codec), faults, isFailStop);
  }

  @Override
  public void listen(Function<Connection, ConnectionHandler> acceptor) {
    var unused =
        Sockets.listen(
                endpoint.loop(),
                settings.bindAddress(),
                channel -> acceptConnection(channel, acceptor))
            .thenAccept(boundAddress::complete);
  }

  /** Blocks until this transport listens, and returns its address. Called from another thread. */
  public SocketAddress waitUntilListening() {
    return boundAddress.join();
  }

  @Override
  public void connect(
      int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
    Optional<SocketAddress> address =
        resolver.findResolved(settings.addressOfNode().apply(nodeIndex));
    if (address.isEmpty()) {
      endpoint.loop().execute(onFailure);
      return;
    }
    var lifecycle = new ConnectionLifecycle(endpoint.loop(), onOpen, onFailure);
    lifecycle.connect(
        address.get(),
        channel -> {
          dialedChannels.put(channel, nodeIndex);
          channel.closeFuture().addListener(closed -> dialedChannels.remove(channel));
          addConnection(channel, nodeIndex, lifecycle);
        });
  }

  /** Closes the open and pending connections that this node has dialed to {@code nodeIndex}. */
  public void closeConnections(int nodeIndex) {
    Map.copyOf(dialedChannels)
        .forEach(
            (channel, remoteIndex) -> {
              if (remoteIndex == nodeIndex) {
                Sockets.close(channel);
              }
            });
  }

  private void acceptConnection(Channel channel, Function<Connection, ConnectionHandler> acceptor) {
    // Strangers must not take the slots and file descriptors that the run's nodes need.
    if (unverifiedChannels.size() >= settings.nodeCount() + MAX_EXTRA_HANDSHAKES) {
      Sockets.close(unverifiedChannels.iterator().next());
    }
    if (acceptedCount == MAX_CONNECTIONS) {
      Sockets.close(channel);
      return;
    }
    acceptedCount++;
    unverifiedChannels.add(channel);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              acceptedCount--;
              unverifiedChannels.remove(channel);
            });
    var lifecycle =
        new ConnectionLifecycle(
            endpoint.loop(),
            connection -> {
              unverifiedChannels.remove(channel);
              return acceptor.apply(connection);
            },
            () -> {});
    lifecycle.accept(channel);
    addConnection(channel, NettyConnection.UNKNOWN_REMOTE, lifecycle);
  }

  private void addConnection(Channel channel, int remoteIndex, ConnectionLifecycle lifecycle) {
    channel.pipeline().addLast(new NettyConnection(endpoint, channel, remoteIndex, lifecycle));
  }
}

package dev.marisol.testbed.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.process.JsonLineCodec;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.MessageCodec;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Validate;

/**
 * Calls between the runners of several hosts. Requests and replies are records of one type, as
 * JSON. Confined to its event loop.
 */
public final class HostLinks<T> {
  private static final int MAX_TEXT_LENGTH = 1000;

  private final NettyEventLoop loop;
  private final Class<T> type;
  private final NettyTransport transport;
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final Map<Integer, RpcClient> clientsByHost = new TreeMap<>();

  private record Envelope(Object body) implements Message {}

  /**
   * Only runners with the same {@code purpose}, host list and secret connect to each other.
   *
   * @param validator throws {@link IllegalArgumentException} for a received message that is out of
   *     bounds, which closes its connection
   */
  public HostLinks(
      NettyEventLoop loop, HostList hosts, String purpose, Class<T> type, Consumer<T> validator) {
    this.loop = loop;
    this.type = type;
    var bindAddress =
        new InetSocketAddress(hosts.bindHost(), hosts.getRunnerPort(hosts.localIndex()));
    var settings =
        new NettyTransport.Settings(
            hosts.localIndex(),
            hosts.acceptsHosts() ? HostList.MAX_HOST_COUNT : hosts.names().size(),
            bindAddress,
            addresses::get,
            hosts.deriveToken(purpose));
    transport =
        new NettyTransport(loop, createCodec(type, validator), new NetworkFaults(loop), settings);
    addHosts(hosts);
  }

  /** Makes the hosts of {@code hosts} callable. It must begin with those of the previous list. */
  public void addHosts(HostList hosts) {
    for (int host = addresses.size(); host < hosts.names().size(); host++) {
      String name = hosts.names().get(host);
      int port = hosts.getRunnerPort(host);
      // The transport looks a name up in the background, and only the constructor may block.
      addresses.add(
          host < hosts.originalCount()
              ? new InetSocketAddress(name, port)
              : InetSocketAddress.createUnresolved(name, port));
      if (host != hosts.localIndex()) {
        clientsByHost.put(host, createClient(host));
      }
    }
  }

  /** Fails the open calls to {@code host}, and makes no attempt to connect until the next call. */
  void disconnectHost(int host) {
    requireNonNull(clientsByHost.put(host, createClient(host))).close();
  }

  private RpcClient createClient(int host) {
    return new RpcClient(
        loop, transport, new SplittableRandom(host), host, new RpcClient.Listener() {});
  }

  /** Returns a text from another host in a form that is safe to print. */
  static String sanitizeText(String text) {
    return StringUtils.abbreviate(text, MAX_TEXT_LENGTH).replaceAll("\\p{Cc}", " ");
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code value} is within the inclusive bounds.
   */
  public static void checkRange(String name, long value, long minimum, long maximum) {
    Validate.isTrue(
        value >= minimum && value <= maximum,
        "%s must be in [%d, %d], got %d",
        name,
        minimum,
        maximum,
        value);
  }

  public List<Integer> listOtherHosts() {
    return List.copyOf(clientsByHost.keySet());
  }

  /** Replies to each request with the result of {@code handler}, which must not fail. */
  public void serveRequests(Function<T, CompletableFuture<? extends T>> handler) {
    new RpcServer(
            loop,
            (request, context, responder) -> {
              var unused =
                  handler
                      .apply(unwrapBody(request))
                      .thenAccept(reply -> responder.reply(new Envelope(reply)));
            },
            () -> 0)
        .listen(transport);
  }

  /** Completes with the reply of {@code host}, or with none if the call fails or times out. */
  public CompletableFuture<Optional<T>> callHost(int host, T request, Duration timeout) {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    requireNonNull(clientsByHost.get(host))
        .call(
            new Envelope(request),
            RequestContext.DEFAULT,
            timeout.toNanos(),
            ReplyHandler.of(
                reply -> result.complete(Optional.of(unwrapBody(reply))),
                failure -> result.complete(Optional.empty())));
    return result;
  }

  private T unwrapBody(Message message) {
    return type.cast(((Envelope) message).body());
  }

  static <T> MessageCodec createCodec(Class<T> type, Consumer<T> validator) {
    JsonLineCodec<T> json = new JsonLineCodec<>(type);
    return new MessageCodec() {
      @Override
      public void encode(Message message, ByteBuf output) {
        output.writeCharSequence(json.encode(type.cast(((Envelope) message).body())), UTF_8);
      }

      @Override
      public Message decode(ByteBuf input) {
        T body = json.decode(input.readCharSequence(input.readableBytes(), UTF_8).toString());
        Validate.isTrue(body != null, "message must be a %s, got null", type.getSimpleName());
        validator.accept(body);
        return new Envelope(body);
      }
    };
  }
}

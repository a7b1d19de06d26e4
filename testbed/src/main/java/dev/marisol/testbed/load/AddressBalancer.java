package dev.marisol.testbed.load;

import dev.marisol.controls.RequestContext;
import dev.marisol.proxy.UpstreamAddress.Resolver;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Spreads calls over the addresses of a host name, as the separate resolvers of many riders would.
 * If an address takes no connection, the same attempt goes on to the next, as in curl or a browser.
 *
 * <p>Only the addresses of the resolver's preferred IP version take turns. Those of the other
 * version usually lead to the same servers, or nowhere, so they are tried last. Confined to its
 * event loop.
 */
public final class AddressBalancer implements Caller {
  private static final long LOOKUP_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final InetSocketAddress host;
  private final Resolver resolver;
  private final Function<InetSocketAddress, Caller> clientFactory;
  private final Map<InetAddress, Caller> clientsByAddress = new HashMap<>();
  private final List<InetAddress> preferredAddresses = new ArrayList<>();
  private final List<InetAddress> otherAddresses = new ArrayList<>();
  private CompletableFuture<List<InetAddress>> lookup;
  private boolean isLookupApplied;
  private long lookupNanos;
  private int callCount;

  /** Blocks for the first lookup of {@code host}. The later ones run in the background. */
  AddressBalancer(
      EventLoop loop,
      InetSocketAddress host,
      Resolver resolver,
      Function<InetSocketAddress, Caller> clientFactory) {
    this.loop = loop;
    this.host = host;
    this.resolver = resolver;
    this.clientFactory = clientFactory;
    lookup = CompletableFuture.completedFuture(resolveHost());
    lookupNanos = loop.nanoTime();
    applyLookup();
  }

  /** The JVM keeps each lookup for 30 s, unless this is called before its first one. */
  public static void disableJvmCache() {
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    refreshAddresses();
    List<InetAddress> addresses = new ArrayList<>(preferredAddresses);
    Collections.rotate(addresses, callCount++);
    addresses.addAll(otherAddresses);
    if (addresses.isEmpty()) {
      handler.failLater(loop, CallFailure.NOT_SENT);
      return;
    }
    List<Caller> clients = addresses.stream().map(clientsByAddress::get).toList();
    new OpenCall(request, context, timeoutNanos, handler, clients).callNextAddress();
  }

  private void refreshAddresses() {
    if (!isLookupApplied && lookup.isDone()) {
      applyLookup();
    }
    if (isLookupApplied && loop.nanoTime() - lookupNanos >= LOOKUP_INTERVAL_NANOS) {
      isLookupApplied = false;
      lookupNanos = loop.nanoTime();
      lookup = CompletableFuture.supplyAsync(this::resolveHost);
    }
  }

  private List<InetAddress> resolveHost() {
    try {
      return List.of(resolver.resolveName(host.getHostString()));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** A failed lookup keeps the last addresses, so that an overloaded resolver fails no request. */
  private void applyLookup() {
    isLookupApplied = true;
    List<InetAddress> addresses = lookup.join();
    if (addresses.isEmpty()) {
      return;
    }
    clientsByAddress.keySet().retainAll(addresses);
    preferredAddresses.clear();
    otherAddresses.clear();
    for (InetAddress address : addresses) {
      clientsByAddress.computeIfAbsent(
          address, key -> clientFactory.apply(new InetSocketAddress(key, host.getPort())));
      (isPreferred(address, addresses) ? preferredAddresses : otherAddresses).add(address);
    }
  }

  /** Returns whether {@code address} is among those of a {@code lookup} that take turns. */
  public static boolean isPreferred(InetAddress address, List<InetAddress> lookup) {
    return address.getClass().equals(lookup.get(0).getClass());
  }

  private final class OpenCall implements ReplyHandler {
    private final Message request;
    private final RequestContext context;
    private final long endNanos;
    private final ReplyHandler handler;
    private final List<Caller> clients;
    private final int preferredCount = preferredAddresses.size();
    private int triedCount;

    OpenCall(
        Message request,
        RequestContext context,
        long timeoutNanos,
        ReplyHandler handler,
        List<Caller> clients) {
      this.request = request;
      this.context = context;
      this.endNanos = loop.nanoTime() + timeoutNanos;
      this.handler = handler;
      this.clients = clients;
    }

    void callNextAddress() {
      clients
          .get(triedCount++)
          .call(request, context, Math.max(0, endNanos - loop.nanoTime()), this);
    }

    @Override
    public void onReply(Message reply) {
      handler.onReply(reply);
    }

    @Override
    public void onFailure(CallFailure failure) {
      // A host without the other IP version has no local address for it, which is no exhaustion.
      boolean isUnreachable =
          failure == CallFailure.NOT_SENT
              || (failure == CallFailure.NO_LOCAL_SOCKET && triedCount > preferredCount);
      if (isUnreachable && triedCount < clients.size()) {
        callNextAddress();
      } else {
        handler.onFailure(isUnreachable ? CallFailure.NOT_SENT : failure);
      }
    }
  }
}

package dev.marisol.runtime.netty;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Looks up host names that had no address at the start. Netty would do that on the event loop, at
 * every connection attempt. Confined to one thread.
 */
final class BackgroundResolver {
  private final Map<InetSocketAddress, CompletableFuture<InetSocketAddress>> lookups =
      new HashMap<>();

  /** Returns {@code address} resolved, or nothing until a lookup has succeeded. Never blocks. */
  Optional<SocketAddress> findResolved(SocketAddress address) {
    if (!(address instanceof InetSocketAddress name) || !name.isUnresolved()) {
      return Optional.of(address);
    }
    CompletableFuture<InetSocketAddress> lookup =
        lookups.computeIfAbsent(
            name,
            key ->
                CompletableFuture.supplyAsync(
                    () -> new InetSocketAddress(key.getHostString(), key.getPort())));
    if (!lookup.isDone()) {
      return Optional.empty();
    }
    lookups.remove(name);
    return lookup.join().isUnresolved() ? Optional.empty() : Optional.of(lookup.join());
  }
}

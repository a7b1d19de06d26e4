package dev.marisol.controls.spring.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.OutlierDetector;
import dev.marisol.controls.routing.Route;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** Equivalent HTTP servers, and the choice among them. Thread-safe. */
final class Replicas {
  /** How long a server that took no connection is used only if no other does. */
  private static final long RECONNECT_DELAY_NANOS = SECONDS.toNanos(1);

  private static final class Replica implements EndpointSelector.Candidate {
    final String origin;
    volatile long reconnectNanos = System.nanoTime();

    Replica(URI uri) {
      origin = getOrigin(uri);
    }

    @Override
    public Health getHealth() {
      return System.nanoTime() - reconnectNanos < 0 ? Health.SUSPECT : Health.HEALTHY;
    }
  }

  private final List<Replica> replicas;
  private final EndpointSelector selector;

  Replicas(List<URI> origins) {
    replicas = origins.stream().map(Replica::new).toList();
    selector =
        new EndpointSelector(
            replicas,
            EndpointSelector.Balancing.AFFINITY,
            new OutlierDetector(replicas.size(), Duration.ZERO, NanoClock.SYSTEM));
  }

  static void validateOrigin(URI origin) {
    if (origin.getHost() == null
        || origin.getUserInfo() != null
        || !origin.toString().matches("https?://[^/?#]+/?")) {
      throw new IllegalArgumentException(
          "a replica must be an origin such as http://fares-1:8080, with no user or path, got "
              + origin.toString().replaceFirst("//.*@", "//"));
    }
  }

  private static String getOrigin(URI uri) {
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  boolean contains(URI uri) {
    String origin = getOrigin(uri);
    return replicas.stream().anyMatch(replica -> replica.origin.equalsIgnoreCase(origin));
  }

  int getCount() {
    return replicas.size();
  }

  /** The replicas that the attempts of one call go to. Thread-safe. */
  final class CallRoute {
    private final Route route = new Route();
    private final int homeIndex = ThreadLocalRandom.current().nextInt(replicas.size());
    private final int substituteHash = ThreadLocalRandom.current().nextInt();

    synchronized int selectReplica(RequestContext context) {
      return selector.selectEndpoint(homeIndex, substituteHash, context, route);
    }

    URI resolveUri(int index, URI uri) {
      String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
      return URI.create(
          replicas.get(index).origin + Objects.requireNonNullElse(uri.getRawPath(), "") + query);
    }

    synchronized void recordAnswer(int index) {
      selector.recordAnswer(index, route);
    }

    synchronized void recordShed() {
      route.recordShed();
    }

    /** Records the replica of the last attempt of a call that failed. */
    void recordFailure(int index) {
      selector.recordFailure(index);
    }

    void recordConnectFailure(int index) {
      replicas.get(index).reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
    }
  }
}

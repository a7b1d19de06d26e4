package dev.marisol.proxy;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link ProxyServer}. docs/proxy.md describes each value. Immutable.
 *
 * @param listenAddress a port of 0 selects a free one
 * @param tls the server's identity, or null to serve plain HTTP
 * @param timeout the callers' timeout, which is the deadline of a request that states none
 * @param healthyTimeoutShare the share of the timeout within which a healthy upstream answers
 * @param idleTimeout ends a request on which no byte has moved for this long
 * @param metricsAddress where Prometheus metrics are served, or null
 */
public record ProxySettings(
    InetSocketAddress listenAddress,
    @Nullable Tls tls,
    Upstreams upstreams,
    Routes routes,
    Clients clients,
    Duration timeout,
    double healthyTimeoutShare,
    Duration idleTimeout,
    Mode mode,
    ForwardingHeaders forwardingHeaders,
    @Nullable InetSocketAddress metricsAddress,
    int eventLoopCount) {
  /** The timeout of callers whose timeout is unknown. The gate then sizes its queues for 1 s. */
  public static final Duration NO_TIMEOUT = Duration.ofNanos(Deadline.NEVER);

  /** The upstreams may retry or keep abandoned work, so what enters a stall must be bounded. */
  public static final double DEFAULT_HEALTHY_TIMEOUT_SHARE = 0.67;

  public static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** What the proxy does with {@code X-Forwarded-For} and the related headers of a request. */
  public enum ForwardingHeaders {
    /** Removes those of the client, and adds its own. */
    REPLACE,

    /** Keeps those of the client, which is a trusted proxy, and adds what is missing. */
    EXTEND,

    /**
     * Changes none, and adds only a missing {@code X-Forwarded-For}. For a load test, whose
     * upstream must not learn the scheme and host of a listener that a direct run lacks.
     */
    PASS_THROUGH
  }

  /** A certificate chain and its private key, as PEM files. */
  public record Tls(Path certificateFile, Path keyFile) {}

  /**
   * The servers that requests are forwarded to.
   *
   * @param caFile the PEM certificates to trust, or null for the JDK's trust store
   * @param rewritesHost whether {@code Host} names the upstream, in place of the client's value
   */
  public record Upstreams(
      List<UpstreamAddress> addresses,
      boolean usesHttp2,
      @Nullable Path caFile,
      boolean verifiesCertificates,
      boolean rewritesHost) {
    /** Returns the defaults for {@code addresses}. */
    public static Upstreams of(List<UpstreamAddress> addresses) {
      return new Upstreams(
          addresses,
          /* usesHttp2= */ false,
          /* caFile= */ null,
          /* verifiesCertificates= */ true,
          /* rewritesHost= */ false);
    }
  }

  /** The declared routes. A request may match several lists; the earliest priority list applies. */
  public record Routes(
      List<RoutePattern> exempt,
      List<RoutePattern> critical,
      List<RoutePattern> background,
      List<RoutePattern> longPoll,
      List<RoutePattern> coalesced) {
    public static final List<RoutePattern> DEFAULT_EXEMPT =
        Stream.of("/healthz", "/livez", "/readyz").map(RoutePattern::parse).toList();

    /** Returns the defaults with the given critical routes. */
    public static Routes ofCritical(List<RoutePattern> critical) {
      return new Routes(DEFAULT_EXEMPT, critical, List.of(), List.of(), List.of());
    }
  }

  /**
   * How clients are told apart, and what follows from that.
   *
   * @param hasFairness whether the heaviest clients are shed first
   * @param burstCount the recent requests up to which a client is light
   * @param ticketKey the secret of the waiting room, or null for no waiting room
   */
  public record Clients(
      ClientIdentity identity, boolean hasFairness, int burstCount, @Nullable SecretKey ticketKey) {
    /** Fairness between addresses, and no waiting room. */
    public static final Clients DEFAULT =
        new Clients(
            ClientIdentity.ADDRESS,
            /* hasFairness= */ true,
            ClientRanker.DEFAULT_BURST_COUNT,
            /* ticketKey= */ null);
  }

  /** Returns one event loop for each two processors, and at most 8, since they share one gate. */
  public static int getDefaultEventLoopCount() {
    return Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
  }
}

package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Topology;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code service} of a scenario: a user's own HTTP service, which takes the chain's place.
 *
 * @param urls base URLs, over which requests are spread
 * @param warmUp the length of the unrecorded ramp before the measured period
 * @param requests the kinds of request that are counted and judged
 * @param login the request that a client sends when it lacks its values or its credentials are
 *     rejected. It is among {@code requests} only if it is also a step, or has a share
 * @param loginPage the target of a redirect that asks for a login; null for the path of {@code
 *     login}
 * @param redirectOrigins other names of the service; a redirect to one is sent to {@code urls}
 * @param reset the command that runs before each run; empty for none
 * @param verify the command that runs after each run; empty for none
 */
public record ServiceSpec(
    List<URI> urls,
    ServiceKeys keys,
    Duration warmUp,
    List<RequestSpec> requests,
    @Nullable RequestSpec login,
    @Nullable URI loginPage,
    List<URI> redirectOrigins,
    List<String> reset,
    List<String> verify) {
  /**
   * The service brings its own controls. Its riders cooperate if {@code rider.cooperative} is set.
   */
  public static final ControlSet CONTROLS =
      new ControlSet("service", Set.of(Control.RETRY_BUDGET), null);

  /** The direct run of a comparison. Its riders are those of {@link #CONTROLS_ON}. */
  public static final ControlSet CONTROLS_OFF =
      new ControlSet(ControlSet.OFF.name(), CONTROLS.controls(), null);

  /** A run through the proxy. */
  public static final ControlSet CONTROLS_ON =
      new ControlSet(ControlSet.ON.name(), Set.of(Control.RETRY_BUDGET, Control.FAIRNESS), null);

  /** The controls that a run through the proxy can add or remove. */
  private static final Set<Control> SWITCHED_CONTROLS =
      Set.of(Control.FAIRNESS, Control.WAITING_ROOM);

  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  /**
   * One kind of request. Its texts still have their placeholders, and so hold no secret.
   *
   * @param share of the requests that are no step of a journey
   * @param extractions by the name of the placeholder that gets the value
   * @param critical whether its losses are counted separately, as those of bookings are
   */
  public record RequestSpec(
      String name,
      String method,
      String path,
      Map<String, String> headers,
      String body,
      double share,
      boolean critical,
      ExpectedResponse expected,
      Map<String, Extraction> extractions) {
    /** Returns every text that may have placeholders. */
    public List<String> listTexts() {
      return Stream.of(headers.values(), List.of(path, body), expected.body().listTexts())
          .flatMap(Collection::stream)
          .toList();
    }

    /** Returns a description such as {@code fare (GET /fares/{key})}. */
    public String getLabel() {
      return "%s (%s %s)".formatted(name, method, path);
    }

    RequestSpec withShare(double newShare) {
      return new RequestSpec(
          name, method, path, headers, body, newShare, critical, expected, extractions);
    }
  }

  /** Returns what {@code off} or {@code on} means for a service, and any other set unchanged. */
  public static ControlSet adaptControls(ControlSet controls) {
    if (!isVariantOf(controls, ControlSet.ON)) {
      return controls.equals(ControlSet.OFF) ? CONTROLS_OFF : controls;
    }
    Set<Control> adapted = EnumSet.copyOf(CONTROLS.controls());
    SWITCHED_CONTROLS.stream().filter(controls::has).forEach(adapted::add);
    return new ControlSet(controls.name(), adapted, null);
  }

  /**
   * Returns whether {@code controls}, which {@link #adaptControls} has returned, need the proxy.
   */
  public static boolean usesProxy(ControlSet controls) {
    return isVariantOf(controls, CONTROLS_ON);
  }

  private static boolean isVariantOf(ControlSet controls, ControlSet base) {
    return controls.name().startsWith(base.name())
        && controls.peer() == null
        && Arrays.stream(Control.values())
            .allMatch(
                control ->
                    SWITCHED_CONTROLS.contains(control)
                        || controls.has(control) == base.has(control));
  }

  /** Returns whether a service can run with {@code controls}. */
  public static boolean supportsControls(ControlSet controls) {
    return List.of(CONTROLS, CONTROLS_OFF).contains(controls) || usesProxy(controls);
  }

  /** Returns {@link #requests}, followed by {@link #login} unless it is among them. */
  public List<RequestSpec> listAllRequests() {
    return login == null || requests.contains(login)
        ? requests
        : Stream.concat(requests.stream(), Stream.of(login)).toList();
  }

  /** Returns the index in {@link #requests} of the first one that is named {@code name}. */
  public int findRequestIndex(String name) {
    return IntStream.range(0, requests.size())
        .filter(index -> requests.get(index).name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the summed share of the requests that are critical, or of those that are not. */
  public double sumShares(boolean critical) {
    return requests.stream()
        .filter(request -> request.critical() == critical)
        .mapToDouble(RequestSpec::share)
        .sum();
  }

  public static boolean usesTls(URI url) {
    return url.getScheme().equals("https");
  }

  /** Returns the host and port of one of {@link #urls}. */
  public static InetSocketAddress getUnresolvedAddress(URI url) {
    URI strict = replaceUnderscores(url);
    int defaultPort = usesTls(url) ? HTTPS_PORT : HTTP_PORT;
    return InetSocketAddress.createUnresolved(
        url.getRawAuthority().substring(0, strict.getHost().length()),
        strict.getPort() < 0 ? defaultPort : strict.getPort());
  }

  /**
   * Returns {@code url} with a letter for each underscore. {@link URI} finds no host or port in a
   * name with one, although container tools create such names and resolvers accept them.
   */
  static URI replaceUnderscores(URI url) {
    return URI.create(url.toString().replace('_', 'x'));
  }

  /** To the riders, each URL is a gateway. */
  Topology toTopology() {
    return new Topology(urls.size(), 1, 1, 1, 1);
  }

  /** To the riders, each key is a train that runs on one day. */
  Inventory toInventory() {
    return new Inventory(keys.count(), 1, 1);
  }

  /** To the riders, a critical request is a booking. */
  Workload toWorkload(RateProfile rateProfile) {
    double totalShare = sumShares(true) + sumShares(false);
    double criticalShare = totalShare == 0 ? 0 : sumShares(true) / totalShare;
    return new Workload(1, rateProfile, criticalShare, keys.skew(), 0);
  }
}

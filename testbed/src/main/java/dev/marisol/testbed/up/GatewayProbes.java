package dev.marisol.testbed.up;

import dev.marisol.checker.history.Nanos;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.fault.ClusterScaler;
import dev.marisol.testbed.report.LivePage;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.concurrent.BasicThreadFactory;

/**
 * Measures each gateway from outside, for the live page. A gateway cannot count the requests that
 * wait in its sockets or whose connections it refuses, so each probe opens a new connection, as a
 * new rider does. It requests {@code /healthz}, which adds no load to the other tiers.
 */
final class GatewayProbes {
  private static final int INTERVAL_MILLIS = 500;
  private static final int TIMEOUT_MILLIS = 1000;

  private GatewayProbes() {}

  /** Probes until the JVM ends. Each gateway is probed while it gets traffic. */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks never end.
  static void startProbes(
      ClusterLayout layout, Topology topology, ClusterScaler scaler, LivePage page) {
    List<Integer> slots = topology.listSlots(Tier.GATEWAY);
    ScheduledExecutorService executor =
        Executors.newScheduledThreadPool(
            slots.size(),
            BasicThreadFactory.builder().namingPattern("gateway-probe-%d").daemon(true).build());
    for (int index = 0; index < slots.size(); index++) {
      int gatewayIndex = index;
      executor.scheduleWithFixedDelay(
          () -> {
            if (scaler.getMembership().gateways().ranges().getShare(gatewayIndex) > 0) {
              URI url = URI.create(layout.getGatewayUrl(slots.get(gatewayIndex)) + "/healthz");
              page.recordProbe(gatewayIndex, measureRoundTripMillis(url));
            }
          },
          0,
          INTERVAL_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }

  /** Returns infinity unless a 200 arrives in time. */
  private static double measureRoundTripMillis(URI url) {
    try {
      // Unlike HttpClient, this class lets a caller ask for a connection that is not reused.
      HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty("Connection", "close");
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        long startNanos = System.nanoTime();
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK
            ? Nanos.toMillis((double) (System.nanoTime() - startNanos))
            : Double.POSITIVE_INFINITY;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return Double.POSITIVE_INFINITY;
    }
  }
}

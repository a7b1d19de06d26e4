package dev.marisol.testbed.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.marisol.node.process.NodeAddress;
import java.util.List;
import org.apache.commons.lang3.Validate;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param gateways the base URL of each gateway's rider API
 * @param pageUrl the read-only live page of {@code marisol up}; null in a run
 * @param nodes the nodes of this host
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
    int formatVersion, List<String> gateways, @Nullable String pageUrl, List<Node> nodes) {
  public static final String FILE_NAME = "cluster.json";
  static final int FORMAT_VERSION = 1;

  public ClusterFile {
    Validate.isTrue(formatVersion > 0, "format_version must be positive, got %d", formatVersion);
    gateways = List.copyOf(gateways);
    nodes = List.copyOf(nodes);
  }

  /** One node and its latest process. Only a store replica has a {@code dataDirectory}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(String name, long pid, String metricsUrl, @Nullable String dataDirectory) {}

  static String formatMetricsUrl(NodeAddress node) {
    return formatUrl(node.host(), node.metricsPort()) + "/metrics";
  }

  public static String formatUrl(String host, int port) {
    return "http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}

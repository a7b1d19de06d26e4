package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.services.settings.PeerLimiter;
import java.util.Arrays;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/** Explains the name of a control set to a reader who has not read the manual. */
final class ControlSetDescriptions {
  private static final Map<String, String> DESCRIPTIONS_BY_NAME =
      Map.of(
          "off",
          "An ordinary chain without overload controls: fixed pools, FIFO queues, and a timeout and retries at each layer.",
          "industry",
          "Standard practice: Resilience4j's concurrency limits, with deadlines, a retry budget, failover, coalescing, a near cache and stale-while-revalidate.",
          "on",
          "This project's controls: each tier admits work by measured capacity and drops expired work, the heaviest clients are shed first, retries share a budget, and caches refill at a rate that the store can bear.",
          "rescue",
          "Starts with controls off, and switches them on 20 s after the trigger ends.");

  private static final Map<String, String> SERVICE_DESCRIPTIONS_BY_NAME =
      Map.of(
          "off",
          "The service as it is, with the load sent straight to it.",
          "on",
          "The same service behind marisol proxy, which knows only the riders' timeout and the critical routes.");

  private ControlSetDescriptions() {}

  /** As {@link #describeControls}, for a run of the chain or of a user's service. */
  static String describeRun(RunDescription run) {
    return run.isExternalService()
        ? SERVICE_DESCRIPTIONS_BY_NAME.getOrDefault(run.controls(), "")
        : describeControls(run.controls());
  }

  /**
   * Returns one or two sentences, or an empty string for a name such as that of a user's service.
   */
  static String describeControls(String name) {
    String baseName = StringUtils.substringBefore(name, "-with");
    boolean isPeer =
        Arrays.stream(PeerLimiter.values()).anyMatch(peer -> peer.getName().equals(baseName));
    String base =
        isPeer
            ? "That library's limiter, with deadlines and a retry budget."
            : DESCRIPTIONS_BY_NAME.getOrDefault(baseName, "");
    String changes =
        name.substring(baseName.length())
            .replaceAll("-(with|without)-", ", $1 ")
            .replace("+", " and ");
    return changes.isEmpty() ? base : base + " Here" + changes.substring(1) + ".";
  }
}

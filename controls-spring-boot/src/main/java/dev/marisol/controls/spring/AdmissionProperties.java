package dev.marisol.controls.spring;

import dev.marisol.controls.ContextHeaders;
import dev.marisol.controls.Mode;
import dev.marisol.controls.admission.ConcurrencyLimit;
import dev.marisol.controls.admission.WorkerGate;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The {@code marisol.admission} properties. A route is a path pattern with an optional method, such
 * as {@code POST /orders/**}.
 *
 * @param enabled whether the starter registers anything
 * @param mode whether sheds are enforced or only counted
 * @param timeout the deadline of a request that states none, and the longest that it may state.
 *     Null for no deadline, so that a slow route is not refused by default
 * @param trustPriorityHeader whether callers may set their priority
 * @param limit the bounds of the concurrency limit
 * @param maxWaitingCount how many requests may wait; null for the gate's default
 * @param exempt routes that bypass the gate
 * @param critical routes that are shed last
 * @param background routes that are shed first
 * @param longPolls routes that wait for an event. They bypass the gate and have no deadline
 * @param pools for each name, the routes that use one scarce resource. They get a gate of their own
 * @param gateDataSources whether each {@code DataSource} gets a gate of its own, so that requests
 *     which need no connection do not wait behind those that do. Off by default, because it can
 *     shed a request whose handler has already had an effect. Turn it on if each handler is one
 *     transaction or idempotent. See journal/worker-gate.md
 */
@ConfigurationProperties(prefix = AdmissionProperties.PREFIX, ignoreUnknownFields = false)
public record AdmissionProperties(
    @DefaultValue("true") boolean enabled,
    @DefaultValue("enforce") Mode mode,
    @Nullable Duration timeout,
    boolean trustPriorityHeader,
    @DefaultValue Limit limit,
    @Nullable Integer maxWaitingCount,
    @DefaultValue({"/actuator/**", "/healthz", "/livez", "/readyz"}) List<String> exempt,
    @DefaultValue List<String> critical,
    @DefaultValue List<String> background,
    @DefaultValue List<String> longPolls,
    @DefaultValue Map<String, List<String>> pools,
    boolean gateDataSources) {
  static final String PREFIX = "marisol.admission";

  /** A null component takes its value from {@link ConcurrencyLimit#ADAPTIVE}. */
  public record Limit(@Nullable Integer min, @Nullable Integer initial, @Nullable Integer max) {
    ConcurrencyLimit createLimit() {
      ConcurrencyLimit defaults = ConcurrencyLimit.ADAPTIVE;
      int lowest = Objects.requireNonNullElse(min, defaults.min());
      int highest = Objects.requireNonNullElse(max, defaults.max());
      int defaultInitial = Math.max(lowest, Math.min(highest, defaults.initial()));
      return new ConcurrencyLimit(
          lowest, Objects.requireNonNullElse(initial, defaultInitial), highest);
    }
  }

  WorkerGate createGate(ConcurrencyLimit concurrencyLimit) {
    WorkerGate.Builder builder = WorkerGate.builder().limit(concurrencyLimit);
    if (maxWaitingCount != null) {
      builder.maxWaitingCount(maxWaitingCount);
    }
    WorkerGate gate = builder.build();
    gate.setMode(mode);
    return gate;
  }

  ContextHeaders createHeaders() {
    return new ContextHeaders(
        Objects.requireNonNullElse(timeout, ChronoUnit.FOREVER.getDuration()), trustPriorityHeader);
  }
}

package dev.marisol.controls.micrometer;

import dev.marisol.controls.Mode;
import dev.marisol.controls.admission.AdmissionStatistics;
import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.admission.WorkerGate;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.concurrent.TimeUnit;

/**
 * The {@code marisol.admission.*} meters of one gate or controller. They are read on demand and add
 * nothing to a request.
 *
 * @param name the value of the {@code name} tag, unique in a registry
 * @param statistics the source, which the registry references weakly
 */
public record AdmissionMetrics(String name, AdmissionStatistics statistics) implements MeterBinder {
  private static final String PREFIX = "marisol.admission.";

  @Override
  public void bindTo(MeterRegistry registry) {
    Tags tags = Tags.of("name", name);
    if (statistics instanceof WorkerGate gate) {
      Gauge.builder(PREFIX + "limit", gate, WorkerGate::getLimit)
          .description("Requests that may run at once")
          .tags(tags)
          .register(registry);
    }
    FunctionCounter.builder(PREFIX + "admitted", statistics, AdmissionStatistics::getAdmittedCount)
        .description("Permits granted")
        .tags(tags)
        .register(registry);
    for (ShedReason reason : ShedReason.values()) {
      FunctionCounter.builder(PREFIX + "shed", statistics, source -> source.getShedCount(reason))
          .description("Sheds decided, including those that were only observed")
          .tags(tags.and("reason", reason.getName()))
          .register(registry);
    }
    Gauge.builder(PREFIX + "waiting", statistics, AdmissionStatistics::getWaitingCount)
        .description("Requests in the queue")
        .tags(tags)
        .register(registry);
    Gauge.builder(PREFIX + "running", statistics, AdmissionStatistics::getRunningCount)
        .description("Started requests that have not finished")
        .tags(tags)
        .register(registry);
    Gauge.builder(
            PREFIX + "enforced", statistics, source -> source.getMode() == Mode.ENFORCE ? 1 : 0)
        .description("1 if sheds are enforced, else 0")
        .tags(tags)
        .register(registry);
    TimeGauge.builder(
            PREFIX + "queue.delay",
            statistics,
            TimeUnit.NANOSECONDS,
            AdmissionStatistics::getQueueDelayNanos)
        .description("Predicted queue delay of a request that arrives now")
        .tags(tags)
        .register(registry);
    TimeGauge.builder(
            PREFIX + "service.time",
            statistics,
            TimeUnit.NANOSECONDS,
            AdmissionStatistics::getServiceTimeNanos)
        .description("Mean time from the start of a request to its release")
        .tags(tags)
        .register(registry);
  }
}

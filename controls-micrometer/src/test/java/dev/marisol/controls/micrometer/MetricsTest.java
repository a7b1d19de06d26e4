package dev.marisol.controls.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.Permit;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.retry.RetryBudget;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final AtomicLong nowNanos = new AtomicLong();
  private final AdmissionController controller =
      new AdmissionController(QueueDelayLimit.DEFAULT, nowNanos::get);
  private final RetryBudget budget = new RetryBudget(0.5, Duration.ofSeconds(1), nowNanos::get);

  @Test
  void reportsTheControllerWithTimesInSeconds() {
    new AdmissionMetrics("orders", controller).bindTo(registry);
    try (Permit permit = controller.acquire(Priority.EXEMPT, Deadline.NONE)) {
      permit.start();
      nowNanos.addAndGet(Duration.ofMillis(250).toNanos());
    }
    controller.acquire(Priority.EXEMPT, Deadline.NONE).start();
    controller.acquire(Priority.EXEMPT, Deadline.NONE);
    controller.acquire(Priority.EXEMPT, Deadline.NONE);
    controller.acquire(Priority.NORMAL, Deadline.after(Duration.ZERO));

    assertThat(readMeter("admission.admitted")).isEqualTo(4);
    assertThat(readMeter("admission.shed", "reason", "deadline_expired")).isEqualTo(1);
    assertThat(readMeter("admission.shed", "reason", "queue_delay")).isZero();
    assertThat(readMeter("admission.running")).isEqualTo(1);
    assertThat(readMeter("admission.waiting")).isEqualTo(2);
    assertThat(readMeter("admission.enforced")).isEqualTo(1);
    assertThat(readMeter("admission.service.time")).isEqualTo(0.25);
    assertThat(readMeter("admission.queue.delay")).isEqualTo(0.5);
  }

  @Test
  void reportsTheRetryBudget() {
    new RetryBudgetMetrics("orders", budget).bindTo(registry);
    for (int count = 0; count < 3; count++) {
      budget.recordRequest();
      budget.tryAcquireRetry();
    }

    assertThat(readMeter("retry.granted")).isEqualTo(1);
    assertThat(readMeter("retry.denied")).isEqualTo(2);
    assertThat(readMeter("retry.credit")).isEqualTo(0.5);
  }

  private double readMeter(String name, String... tags) {
    return registry
        .get("marisol." + name)
        .tag("name", "orders")
        .tags(tags)
        .meter()
        .measure()
        .iterator()
        .next()
        .getValue();
  }
}

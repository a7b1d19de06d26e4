package dev.marisol.controls.micrometer;

import dev.marisol.controls.retry.RetryBudget;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;

/**
 * The {@code marisol.retry.*} meters of one budget.
 *
 * @param name the value of the {@code name} tag, unique in a registry
 * @param budget the source, which the registry references weakly
 */
public record RetryBudgetMetrics(String name, RetryBudget budget) implements MeterBinder {
  @Override
  public void bindTo(MeterRegistry registry) {
    FunctionCounter.builder("marisol.retry.granted", budget, RetryBudget::getGrantedCount)
        .description("Retries that the budget paid for")
        .tag("name", name)
        .register(registry);
    FunctionCounter.builder("marisol.retry.denied", budget, RetryBudget::getDeniedCount)
        .description("Retries that found no credit, including those that were only observed")
        .tag("name", name)
        .register(registry);
    Gauge.builder("marisol.retry.credit", budget, RetryBudget::getCredit)
        .description("Retries that the unexpired credit covers")
        .tag("name", name)
        .register(registry);
  }
}

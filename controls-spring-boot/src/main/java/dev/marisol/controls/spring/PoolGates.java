package dev.marisol.controls.spring;

import dev.marisol.controls.admission.WorkerGate;
import dev.marisol.controls.micrometer.AdmissionMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import jakarta.servlet.http.HttpServletRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The gates of {@code marisol.admission.pools}. A route that is in no pool uses the main gate. */
final class PoolGates implements MeterBinder {
  private final List<AdmissionMetrics> metrics = new ArrayList<>();
  private final RouteTable<WorkerGate> gates;

  PoolGates(AdmissionProperties properties, WorkerGate mainGate) {
    Map<RoutePattern, WorkerGate> gatesByRoute = new LinkedHashMap<>();
    properties
        .pools()
        .forEach(
            (name, routes) -> {
              WorkerGate gate = properties.createGate(properties.limit().createLimit());
              metrics.add(new AdmissionMetrics("http." + name, gate));
              for (String text : routes) {
                gatesByRoute.putIfAbsent(RoutePattern.parseRoute("pools." + name, text), gate);
              }
            });
    gates = new RouteTable<>(gatesByRoute, mainGate);
  }

  WorkerGate findGate(HttpServletRequest request) {
    return gates.findConfiguredValue(request, (spelled, resolved) -> resolved);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    metrics.forEach(binder -> binder.bindTo(registry));
  }
}

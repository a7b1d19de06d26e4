package dev.marisol.benchmarks;

import java.util.List;

/** The limiters that the benchmark compares, each with its defaults. */
enum LimiterType {
  ADAPTIVE,
  FIXED,
  FIXED_LARGE,
  FIXED_SMALL,
  GRADIENT2,
  VEGAS;

  /** Returns the command-line properties that put this limiter in front of {@code service}. */
  List<String> createArguments(ServiceType service) {
    return switch (this) {
      case ADAPTIVE -> List.of();
      case FIXED -> createFixedArguments(service.workerCount);
      case FIXED_LARGE -> createFixedArguments(service.workerCount * 4);
      case FIXED_SMALL -> createFixedArguments(service.workerCount / 4);
      case GRADIENT2, VEGAS -> List.of("--marisol.admission.enabled=false", "--netflix=" + this);
    };
  }

  private static List<String> createFixedArguments(int workerCount) {
    return List.of(
        "--marisol.admission.limit.min=" + workerCount,
        "--marisol.admission.limit.max=" + workerCount);
  }
}

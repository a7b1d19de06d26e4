package dev.marisol.services.store;

import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores, and prints each that fails. Arguments: a {@link
 * FaultSchedule}, the replica count, the first seed and the seed count.
 */
public final class StoreFaultsMain {
  private StoreFaultsMain() {}

  public static void main(String[] arguments) {
    FaultSchedule schedule = FaultSchedule.valueOf(arguments[0]);
    int replicaCount = Integer.parseInt(arguments[1]);
    long firstSeed = Long.parseLong(arguments[2]);
    long seedCount = Long.parseLong(arguments[3]);
    long failureCount =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .filter(seed -> !tryRunSeed(schedule, seed, replicaCount))
            .count();
    System.out.printf(
        "%s, %d replicas: %d of %d seeds from %d failed%n",
        schedule, replicaCount, failureCount, seedCount, firstSeed);
    System.exit(failureCount == 0 ? 0 : 1);
  }

  private static boolean tryRunSeed(FaultSchedule schedule, long seed, int replicaCount) {
    try {
      schedule.runSeed(seed, replicaCount);
      return true;
    } catch (AssertionError failure) {
      System.out.println(failure.getMessage().lines().findFirst().orElseThrow());
      return false;
    }
  }
}

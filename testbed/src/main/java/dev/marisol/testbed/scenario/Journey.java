package dev.marisol.testbed.scenario;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** The requests that one rider sends one after the other, all for the same key. */
public record Journey(String name, List<Step> steps) {
  /** The {@code request} of a step that reads availability from the chain. */
  public static final String AVAILABILITY = "availability";

  /** The {@code request} of a step that books any free seat on the chain. */
  public static final String BOOKING = "booking";

  /**
   * A request that is sent {@code repeat} times. After each answer, except the journey's last, the
   * rider waits for a think time, which is uniform from {@code minThinkTime} to {@code
   * maxThinkTime}.
   *
   * @param request {@link #AVAILABILITY}, {@link #BOOKING}, or the name of a service's request
   * @param critical whether it is a booking, or a critical request of a service
   */
  public record Step(
      String request, boolean critical, int repeat, Duration minThinkTime, Duration maxThinkTime) {
    public Duration getMeanThinkTime() {
      return minThinkTime.plus(maxThinkTime).dividedBy(2);
    }
  }

  /** Returns the step of each request of a journey that meets no failure, in order. */
  public List<Step> listRequests() {
    return steps.stream()
        .flatMap(step -> Collections.nCopies(step.repeat(), step).stream())
        .toList();
  }

  public int countRequests() {
    return steps.stream().mapToInt(Step::repeat).sum();
  }

  /** Returns the share of the requests that are bookings, or critical. */
  public double getBookingShare() {
    return (double) steps.stream().filter(Step::critical).mapToInt(Step::repeat).sum()
        / countRequests();
  }

  /** Returns the longest time from the first request to the last, if answers take no time. */
  public Duration getMaxDuration() {
    return sumThinkTimes(Step::maxThinkTime);
  }

  /** Returns the mean time from the first request to the last, if answers take no time. */
  public Duration getMeanDuration() {
    return sumThinkTimes(Step::getMeanThinkTime);
  }

  private Duration sumThinkTimes(Function<Step, Duration> getThinkTime) {
    return listRequests().stream()
        .limit(countRequests() - 1L)
        .map(getThinkTime)
        .reduce(Duration.ZERO, Duration::plus);
  }
}

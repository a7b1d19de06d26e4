package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import org.junit.jupiter.api.Test;

class SaturationAdmissionTest {
  private final ManualLoop loop = new ManualLoop();
  private final SaturationAdmission gateway = new SaturationAdmission(loop, true);

  @Test
  void shedsOldReadsButNoBookingsWhileSaturated() {
    assertThat(countSheds(gateway, 200, 1, 15, Priority.NORMAL)).isZero();
    assertThat(countSheds(gateway, 200, 1, 15, Priority.NORMAL)).isGreaterThan(100);
    assertThat(countSheds(gateway, 200, 1, 15, Priority.CRITICAL)).isZero();
    assertThat(countSheds(gateway, 200, 1, 5, Priority.NORMAL)).isZero();
  }

  @Test
  void staysOverloadedThroughTheIdleTimeThatSheddingCauses() {
    countSheds(gateway, 400, 1, 15, Priority.NORMAL);
    countSheds(gateway, 30, 0.5, 2, Priority.NORMAL);
    assertThat(countSheds(gateway, 50, 1, 15, Priority.NORMAL)).isPositive();
    countSheds(gateway, 300, 0.5, 2, Priority.NORMAL);
    assertThat(countSheds(gateway, 50, 1, 15, Priority.NORMAL)).isZero();
  }

  @Test
  void admitsOldRequestsWhileTheLoopHasIdleTime() {
    assertThat(countSheds(gateway, 1000, 0.7, 200, Priority.NORMAL)).isZero();
  }

  @Test
  void servesTheBacklogOfPauseForAsLongAsItLasted() {
    loop.advanceClock(SECONDS.toNanos(1), 0);
    assertThat(countSheds(gateway, 900, 1, 500, Priority.NORMAL)).isZero();
    assertThat(countSheds(gateway, 200, 1, 500, Priority.NORMAL)).isPositive();
  }

  @Test
  void reportsBacklogInsteadOfSheddingInInnerTier() {
    SaturationAdmission booking = new SaturationAdmission(loop, false);
    assertThat(countSheds(booking, 1000, 1, 90, Priority.NORMAL)).isZero();
    assertThat(booking.getBacklogNanos()).isEqualTo(MILLISECONDS.toNanos(90));
  }

  /** Offers one request each millisecond. */
  private int countSheds(
      SaturationAdmission admission,
      int requestCount,
      double busyShare,
      long ageMillis,
      Priority priority) {
    int shedCount = 0;
    for (int index = 0; index < requestCount; index++) {
      loop.advanceClock(MILLISECONDS.toNanos(1), busyShare);
      RequestContext context =
          RequestContext.DEFAULT
              .withDeadline(
                  Deadline.of(
                      loop, loop.nanoTime() - MILLISECONDS.toNanos(ageMillis), Deadline.NEVER))
              .withPriority(priority);
      if (admission.tryAdmit(new ReadAvailability(0), context) == null) {
        shedCount++;
      }
    }
    return shedCount;
  }
}

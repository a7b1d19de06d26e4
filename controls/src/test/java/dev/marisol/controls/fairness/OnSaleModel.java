package dev.marisol.controls.fairness;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.Priority;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gateways with waiting rooms in front of one FIFO server that sheds past a wait of 140 ms. People
 * arrive at 70% of its capacity, and at a multiple of it from 20 s to 80 s.
 */
final class OnSaleModel {
  static final double SURGE_START_SECONDS = 20;
  static final double SURGE_END_SECONDS = 80;

  private static final double MAX_QUEUE_SECONDS = 0.14;
  private static final int GATEWAY_COUNT = 4;

  enum Routing {
    STICKY,
    RANDOM_UNTIL_ADMITTED,
    /** As behind a balancer of proxies, whose answers carry admission tickets. */
    RANDOM
  }

  /**
   * One workload. A journey is reads and then a booking.
   *
   * @param capacity the journeys per second that the server can take
   * @param readCost the server's time for a read, relative to that for a booking
   * @param routing when a client changes its gateway
   * @param maxWaitSeconds the wait for admission after which a client gives up
   */
  record Shape(
      double capacity,
      double surgeFactor,
      int readCount,
      double readCost,
      double thinkSeconds,
      Routing routing,
      double maxWaitSeconds) {}

  /** One journey. A time is NaN until it has happened. */
  final class Client {
    final long id = clients.size() + 1L;
    final double arrivalSeconds = getSeconds();
    double admissionSeconds = Double.NaN;
    double finishSeconds = Double.NaN;
    double firstEstimateSeconds = Double.NaN;
    int waitCount;
    boolean wasShed;
    private int gateway = random.nextInt(GATEWAY_COUNT);
    private int stepIndex;
    private @Nullable String ticket;

    private void sendRequest() {
      if (shape.routing == Routing.RANDOM
          || (shape.routing == Routing.RANDOM_UNTIL_ADMITTED && stepIndex == 0)) {
        gateway = random.nextInt(GATEWAY_COUNT);
      }
      while (!isUp[gateway]) {
        gateway = random.nextInt(GATEWAY_COUNT);
      }
      WaitingRoom room = rooms[gateway];
      boolean isBooking = stepIndex == shape.readCount;
      Priority priority = isBooking ? Priority.CRITICAL : Priority.NORMAL;
      Deadline deadline = clock.createDeadline(Duration.ofSeconds(1));
      WaitingRoom.Wait wait = room.findWait(id, ticket, priority, /* isRetry= */ false);
      double cost = isBooking ? 1 : shape.readCost;
      if (wait == null && cost > 0 && idleAtSeconds - getSeconds() > MAX_QUEUE_SECONDS) {
        wait = room.recordShed(id, priority, deadline);
        wasShed |= stepIndex > 0;
      }
      if (wait != null) {
        waitAndRepeat(wait);
        return;
      }
      double serviceSeconds = cost / (1 + shape.readCount * shape.readCost) / capacity;
      idleAtSeconds =
          Math.max(idleAtSeconds, getSeconds()) + serviceSeconds * random.nextExponential();
      double latencySeconds = cost > 0 ? idleAtSeconds - getSeconds() : 0;
      schedule(
          latencySeconds,
          () -> {
            room.recordAnswer(priority, deadline);
            String admissionTicket =
                shape.routing == Routing.RANDOM
                    ? room.findAdmissionTicket(id, room.isNewlyAdmitted(id))
                    : null;
            ticket = admissionTicket == null ? ticket : admissionTicket;
            finishStep();
          });
    }

    private void waitAndRepeat(WaitingRoom.Wait wait) {
      ticket = wait.ticket();
      if (waitCount++ == 0) {
        firstEstimateSeconds = wait.estimatedWait().toMillis() / 1e3;
      }
      if (stepIndex == 0 && getSeconds() - arrivalSeconds > shape.maxWaitSeconds) {
        return;
      }
      clock.schedule(wait.retryAfter().toNanos(), this::sendRequest);
    }

    private void finishStep() {
      if (stepIndex == 0) {
        admissionSeconds = getSeconds();
      }
      if (stepIndex++ == shape.readCount) {
        finishSeconds = getSeconds();
      } else {
        schedule(shape.thinkSeconds * random.nextDouble(0.5, 1.5), this::sendRequest);
      }
    }
  }

  final List<Client> clients = new ArrayList<>();

  private final ManualClock clock = new ManualClock();
  private final long originNanos = clock.nanoTime();
  private final Shape shape;
  private final SplittableRandom random;
  private final WaitingRoom[] rooms = new WaitingRoom[GATEWAY_COUNT];
  private final boolean[] isUp = new boolean[GATEWAY_COUNT];
  private double capacity;
  private double idleAtSeconds;

  OnSaleModel(Shape shape, long seed) {
    this.shape = shape;
    capacity = shape.capacity;
    random = new SplittableRandom(seed);
    Arrays.setAll(rooms, index -> createRoom());
    Arrays.fill(isUp, true);
    scheduleArrival();
  }

  void runUntil(double seconds) {
    clock.advanceTo(originNanos + (long) (seconds * 1e9));
  }

  void stopGateway(int index) {
    isUp[index] = false;
  }

  void restartGateway(int index) {
    rooms[index] = createRoom();
  }

  void scaleCapacity(double factor) {
    capacity *= factor;
  }

  /** Returns the journeys that finished in the period, over those that the capacity allows. */
  double getUtilization(double startSeconds, double endSeconds) {
    return (double)
            clients.stream()
                .filter(
                    client ->
                        client.finishSeconds >= startSeconds && client.finishSeconds < endSeconds)
                .count()
        / (capacity * (endSeconds - startSeconds));
  }

  /** Returns the most seconds by which 99% of the clients arrived before one admitted earlier. */
  double getOrderErrorSeconds() {
    List<Client> admitted = new ArrayList<>(clients);
    admitted.removeIf(client -> Double.isNaN(client.admissionSeconds));
    admitted.sort(
        (first, second) -> Double.compare(first.admissionSeconds, second.admissionSeconds));
    double[] errors = new double[admitted.size()];
    double latestSeconds = 0;
    for (int index = 0; index < errors.length; index++) {
      latestSeconds = Math.max(latestSeconds, admitted.get(index).arrivalSeconds);
      errors[index] = latestSeconds - admitted.get(index).arrivalSeconds;
    }
    Arrays.sort(errors);
    return errors[(int) (0.99 * errors.length)];
  }

  private WaitingRoom createRoom() {
    return new WaitingRoom(
        new byte[WaitingRoom.MIN_KEY_BYTES],
        clock,
        () -> Instant.EPOCH.plus(Duration.ofDays(1)).plusNanos(clock.nanoTime()));
  }

  private void scheduleArrival() {
    boolean isSurge = getSeconds() >= SURGE_START_SECONDS && getSeconds() < SURGE_END_SECONDS;
    schedule(
        random.nextExponential() / (shape.capacity * (isSurge ? shape.surgeFactor : 0.7)),
        () -> {
          Client client = new Client();
          clients.add(client);
          client.sendRequest();
          scheduleArrival();
        });
  }

  private void schedule(double delaySeconds, Runnable task) {
    clock.schedule((long) (delaySeconds * 1e9), task);
  }

  private double getSeconds() {
    return (double) (clock.nanoTime() - originNanos) / 1e9;
  }
}

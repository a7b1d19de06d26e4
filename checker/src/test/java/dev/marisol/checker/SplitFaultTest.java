package dev.marisol.checker;

import static dev.marisol.checker.history.Nanos.MILLISECOND;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.exemption.ShedExemptions;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.samples.ClusterSamples;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No judgment depends on how the faults of a schedule are split. */
class SplitFaultTest extends RunTest {
  private static final List<FaultType> TYPES =
      List.of(
          FaultType.PAUSE,
          FaultType.RESTART,
          FaultType.PARTITION,
          FaultType.DELAY,
          FaultType.SLOWDOWN,
          FaultType.SLOW_DISK);

  @RepeatedTest(200)
  void judgesEveryAttemptAlikeAfterSplitsByTimeTargetAndPeer(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    run.cooperativeRiders = random.nextBoolean();
    List<Fault> faults = Stream.generate(() -> drawFault(random)).limit(3).toList();
    List<Fault> parts = faults;
    for (int round = 0; round < 4; round++) {
      parts = parts.stream().flatMap(fault -> splitFault(fault, random).stream()).toList();
    }
    ShedExemptions whole = createExemptions(faults);
    ShedExemptions split = createExemptions(parts);

    for (long end = SECOND; end < 20 * SECOND; end += 20 * MILLISECOND) {
      boolean refused = random.nextBoolean();
      boolean booking = random.nextBoolean();
      long send = end - (refused ? random.nextLong(SECOND) : SECOND);
      Attempt attempt =
          new Attempt(
              0,
              0,
              true,
              send,
              send,
              end,
              0,
              0,
              random.nextInt(2),
              random.nextInt(2),
              random.nextInt(-1, 2),
              random.nextInt(2),
              refused ? Outcome.SHED : Outcome.TIMED_OUT);
      whole.observeAttempt(attempt, booking);
      split.observeAttempt(attempt, booking);
      assertThat(split.judgeFailure(attempt, booking, refused))
          .as("%s under %s", attempt, faults)
          .isEqualTo(whole.judgeFailure(attempt, booking, refused));
    }
  }

  /** A negative gap is the lag with which a real fault's end is confirmed. */
  @ParameterizedTest
  @CsvSource({"-30, 1", "0, 1", "1, 1", "50, 1", "51, 1", "499, 1", "500, 0"})
  void detectsFaultAnewOnlyAfterGap(long gapMillis, long expectedLateCount) {
    run.addFault(FaultType.PARTITION, 12_000, 15_000 - gapMillis, 0);
    run.addFault(FaultType.PARTITION, 15_000, 18_000, 0);
    run.addFailedRead(15_500, 1000, Outcome.TIMED_OUT);
    assertThat(run.checkRun().refusals().lateFailures()).isEqualTo(expectedLateCount);
  }

  private ShedExemptions createExemptions(List<Fault> faults) {
    RunDescription description = run.createDescription();
    return new ShedExemptions(
        description,
        faults.stream().sorted(Comparator.comparingLong(Fault::startNanos)).toList(),
        new ClusterSamples(description));
  }

  private static Fault drawFault(Random random) {
    FaultType type = TYPES.get(random.nextInt(TYPES.size()));
    boolean hasPeers =
        (type == FaultType.PARTITION || type == FaultType.DELAY) && random.nextBoolean();
    long startNanos = random.nextInt(1, 9) * SECOND;
    return new Fault(
        type,
        "x",
        drawNodes(random),
        hasPeers ? drawNodes(random) : List.of(),
        startNanos,
        startNanos + random.nextInt(1, 9) * SECOND,
        type == FaultType.SLOWDOWN ? 20 << random.nextInt(3) : 1,
        type == FaultType.DELAY || type == FaultType.SLOW_DISK
            ? random.nextInt(1, 4) * 200L * MILLISECOND
            : 0,
        false);
  }

  private static List<Integer> drawNodes(Random random) {
    return random
        .ints(random.nextInt(1, 5), 0, RunBuilder.NODES.size())
        .distinct()
        .boxed()
        .toList();
  }

  /** Returns one or two faults that together have the effect of {@code fault}. */
  private static List<Fault> splitFault(Fault fault, Random random) {
    List<Integer> nodes = fault.nodes();
    List<Integer> peers = fault.fromNodes();
    long start = fault.startNanos();
    long end = fault.endNanos();
    boolean isolates = fault.type() == FaultType.PARTITION && peers.isEmpty();
    int choice = random.nextInt(3);
    if (choice == 0 && nodes.size() > 1 && !isolates) {
      return List.of(
          copyFault(fault, nodes.subList(0, 1), peers, start, end),
          copyFault(fault, nodes.subList(1, nodes.size()), peers, start, end));
    }
    if (choice == 1 && peers.size() > 1) {
      return List.of(
          copyFault(fault, nodes, peers.subList(0, 1), start, end),
          copyFault(fault, nodes, peers.subList(1, peers.size()), start, end));
    }
    long stepNanos = 100 * MILLISECOND;
    if (end - start < 2 * stepNanos) {
      return List.of(fault);
    }
    long middle = start + random.nextLong(1, (end - start) / stepNanos) * stepNanos;
    boolean overlaps =
        (fault.type().stopsProcess() || fault.type() == FaultType.PARTITION)
            && random.nextBoolean();
    return List.of(
        copyFault(fault, nodes, peers, start, overlaps ? end : middle),
        copyFault(fault, nodes, peers, middle, end));
  }

  private static Fault copyFault(
      Fault fault, List<Integer> nodes, List<Integer> peers, long startNanos, long endNanos) {
    return new Fault(
        fault.type(),
        "x",
        nodes,
        peers,
        startNanos,
        endNanos,
        fault.factor(),
        fault.latencyNanos(),
        false);
  }
}

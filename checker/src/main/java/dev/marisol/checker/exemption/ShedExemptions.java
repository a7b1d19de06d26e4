package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether faults excuse a late failure. Takes the attempts of one history, in order.
 *
 * <p>Each failure is judged twice, with the nodes' samples and without them, and the stricter
 * result holds. So no report of a node can excuse a failure that the fault schedule alone does not.
 */
public final class ShedExemptions {
  /** The longest time that a refusal may take. */
  public static final long BOUND_NANOS = 50 * Nanos.MILLISECOND;

  /** How a failed attempt is judged, from best to worst. */
  public enum Timeliness {
    PROMPT,
    EXEMPT,
    /** Prompt or exempt only if it passed a faulty booking node, and its route is unknown. */
    UNDECIDED,
    LATE
  }

  /** A client may take this long to connect to a process that has started again. */
  static final long RECONNECT_NANOS = Nanos.SECOND;

  private static final Set<FaultType> STOPPING_TYPES =
      Set.of(FaultType.KILL, FaultType.RESTART, FaultType.EXTERNAL);

  private final boolean isExternalService;
  private final ChainLayout layout;
  private final List<Fault> stops;
  private final ExemptionRule withoutSamples;
  private final ExemptionRule withSamples;
  private final SilentGateways silentGateways;

  /** Whether the last observed attempt unavoidably went to a silent gateway. */
  private boolean metSilentGateway;

  /** Creates the exemptions that {@code faults} give to riders who may not be able to hedge. */
  public ShedExemptions(RunDescription run, List<Fault> faults, ClusterSamples samples) {
    this(run, faults, samples, null);
  }

  /** Creates the exemptions that {@code faults} give; an earlier record has no {@code scenario}. */
  public ShedExemptions(
      RunDescription run,
      List<Fault> faults,
      ClusterSamples samples,
      Event.@Nullable ScenarioDescribed scenario) {
    List<Fault> normalized = FaultNormalizer.normalizeFaults(faults);
    isExternalService = run.isExternalService();
    layout = new ChainLayout(samples);
    stops = faults.stream().filter(fault -> STOPPING_TYPES.contains(fault.type())).toList();
    silentGateways = new SilentGateways(run, samples.getPresence(), faults, scenario);
    withoutSamples = new ExemptionRule(run, normalized, samples.withoutMetrics());
    withSamples = new ExemptionRule(run, normalized, samples);
  }

  /**
   * Returns whether a connection error of {@code attempt} counts as a refusal. A gateway that runs
   * owes an explicit reply instead.
   */
  public boolean mayHaveNoServer(Attempt attempt) {
    return isExternalService
        || stops.stream()
            .anyMatch(
                fault ->
                    fault.nodes().contains(layout.getGateway(attempt))
                        && fault.overlaps(
                            attempt.sendNanos() - RECONNECT_NANOS, attempt.endNanos()));
  }

  /** Records an attempt with any outcome. Call this before {@link #judgeFailure}. */
  public void observeAttempt(Attempt attempt, boolean booking) {
    metSilentGateway = silentGateways.addAttempt(attempt);
    withoutSamples.observeAttempt(attempt, booking);
    withSamples.observeAttempt(attempt, booking);
  }

  /**
   * Judges an attempt that got no answer.
   *
   * @param refused false if it got no reply at all
   */
  public Timeliness judgeFailure(Attempt attempt, boolean booking, boolean refused) {
    Timeliness bySchedule =
        withoutSamples.judgeFailure(attempt, booking, refused, metSilentGateway);
    if (bySchedule == Timeliness.LATE) {
      return bySchedule;
    }
    Timeliness bySamples = withSamples.judgeFailure(attempt, booking, refused, metSilentGateway);
    return bySamples.compareTo(bySchedule) > 0 ? bySamples : bySchedule;
  }
}

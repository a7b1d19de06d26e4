package dev.marisol.controls.fairness;

/**
 * Measures how many new clients per second one class of requests, such as the bookings, can take.
 *
 * <pre>
 * rate = 0.97 * capacity / (answers per admitted client) * (1 - backlog / DRAIN_SECONDS)
 * </pre>
 *
 * <p>The capacity is the rate of answers while requests are shed or queue, and otherwise grows ever
 * faster. The backlog is the queue delay plus the shed clients, who return once a second, in
 * seconds of that capacity. For example, with 1,000 answers/s, 4 answers per client and 500
 * sheds/s, the rate is {@code 0.97 * 250 * (1 - 0.5 / 12)}, or 232 clients/s. Not thread-safe.
 */
final class AdmissionRate {
  /**
   * A client's requests follow its admission by seconds, so a faster correction would oscillate.
   */
  private static final double DRAIN_SECONDS = 12;

  /** Leaves room for random arrivals. */
  private static final double TARGET_UTILIZATION = 0.97;

  // The time constants of the averages.
  private static final double RATE_SECONDS = 1;
  private static final double CAPACITY_SECONDS = 10;
  private static final double HISTORY_SECONDS = 10;
  private static final double BASELINE_SECONDS = 60;

  /** A queue this long is saturated. A server may allow a much longer one before it sheds. */
  private static final double MAX_DELAY_SECONDS = 0.04;

  /**
   * The most by which the answers per client change in a second, as a share. They lag behind a
   * surge of admissions by the length of a journey, which must not be taken for cheaper clients.
   */
  private static final double MAX_COST_CHANGE = 0.02;

  /** Fewer sheds than this share of the answers are no evidence of saturation. */
  private static final double MIN_SHED_SHARE = 0.01;

  /**
   * Without sheds the capacity grows each second by this share, divided by the seconds of
   * measurement behind it. Those halve each {@link #FORGETTING_SECONDS}.
   */
  private static final double GROWTH_SECONDS = 0.03;

  private static final double FORGETTING_SECONDS = 2;
  private static final double MAX_GROWTH = 0.25;

  /** The capacity grows only up to this multiple of the answers, since more would be untested. */
  private static final double MAX_HEADROOM = 1.15;

  private int answerCount;
  private int shedCount;
  private double latencySumSeconds;
  private double baselineSeconds = Double.NaN;
  private double delaySeconds;
  private double answerRate;
  private double shedRate;
  private double recentAnswers;
  private double recentAdmissions;
  private double historySeconds;
  private double answersPerClient = 1;
  private double capacity = Double.POSITIVE_INFINITY;
  private double measuredSeconds;
  private boolean wasSaturated;

  void recordAnswer(double latencySeconds) {
    answerCount++;
    latencySumSeconds += latencySeconds;
  }

  void recordShed() {
    shedCount++;
  }

  /** Ends a period of {@code seconds}, in which {@code admissionCount} clients were admitted. */
  void endPeriod(double seconds, int admissionCount) {
    double weight = 1 - StrictMath.exp(-seconds / RATE_SECONDS);
    answerRate += weight * (answerCount / seconds - answerRate);
    shedRate += weight * (shedCount / seconds - shedRate);
    updateDelay(seconds);
    updateCost(seconds, admissionCount);
    updateCapacity(seconds);
    answerCount = 0;
    shedCount = 0;
    latencySumSeconds = 0;
  }

  /** Returns the clients per second that fill the capacity, or infinity without an overload. */
  double getSteadyRate() {
    return TARGET_UTILIZATION * capacity / answersPerClient;
  }

  /** Returns the clients per second to admit now, or infinity without an overload. */
  double getCurrentRate() {
    return getSteadyRate() * Math.max(0, 1 - (shedRate / capacity + delaySeconds) / DRAIN_SECONDS);
  }

  void forgetCapacity() {
    capacity = Double.POSITIVE_INFINITY;
  }

  private void updateDelay(double seconds) {
    if (answerCount == 0) {
      delaySeconds *= StrictMath.exp(-seconds / RATE_SECONDS);
      return;
    }
    double latencySeconds = latencySumSeconds / answerCount;
    double previousSeconds = Double.isNaN(baselineSeconds) ? latencySeconds : baselineSeconds;
    delaySeconds = Math.max(0, latencySeconds - previousSeconds);
    double timeConstant = delaySeconds > 0 ? BASELINE_SECONDS : RATE_SECONDS;
    baselineSeconds =
        latencySeconds
            + (previousSeconds - latencySeconds) * StrictMath.exp(-seconds / timeConstant);
  }

  private void updateCost(double seconds, int admissionCount) {
    double decay = StrictMath.exp(-seconds / HISTORY_SECONDS);
    recentAnswers = decay * recentAnswers + answerCount;
    recentAdmissions = decay * recentAdmissions + admissionCount;
    historySeconds = decay * historySeconds + (answerCount > 0 ? seconds : 0);
    double ratio = (recentAnswers + 1) / (recentAdmissions + 1);
    double maxFactor = 1 + MAX_COST_CHANGE * seconds;
    answersPerClient =
        historySeconds < HISTORY_SECONDS / 2
            ? ratio
            : Math.max(answersPerClient / maxFactor, Math.min(answersPerClient * maxFactor, ratio));
  }

  private void updateCapacity(double seconds) {
    boolean isSaturated =
        shedCount > MIN_SHED_SHARE * answerCount && shedRate > MIN_SHED_SHARE * answerRate;
    // Only sheds begin an overload, since a slow link or a pause delays answers too.
    isSaturated |=
        Double.isFinite(capacity) && delaySeconds > Math.max(MAX_DELAY_SECONDS, baselineSeconds);
    double periodRate = Math.max(1, answerCount / seconds);
    if (wasSaturated) {
      // The period's own sheds do not select it, since they come with more than the usual arrivals.
      measuredSeconds = Math.min(CAPACITY_SECONDS, measuredSeconds + seconds);
      capacity += Math.min(1, seconds / measuredSeconds) * (periodRate - capacity);
    } else if (isSaturated
        && (Double.isInfinite(capacity) || measuredSeconds < GROWTH_SECONDS / MAX_GROWTH)) {
      capacity = Math.max(periodRate, answerRate);
      measuredSeconds = 3 * seconds;
    } else {
      measuredSeconds *= StrictMath.pow(0.5, seconds / FORGETTING_SECONDS);
      double growth = Math.min(MAX_GROWTH, GROWTH_SECONDS / measuredSeconds);
      capacity *= capacity < MAX_HEADROOM * answerRate ? 1 + growth * seconds : 1;
    }
    wasSaturated = isSaturated;
  }
}

package dev.marisol.testbed.load;

/**
 * One period of unrecorded traffic on the shadow trains.
 *
 * @param rateFactor multiplies the highest rate of the scenario's profile
 */
public record WarmUpLoad(double rateFactor, long durationNanos, Riders riders) {
  /** How the riders of the period differ from those of the scenario. */
  public enum Riders {
    /** The scenario's riders, with shorter think times. */
    UNCHANGED,

    /** They time out after a fraction of a second, so that their last retries come early. */
    COLLAPSING,

    /**
     * An arrival is skipped while many requests are open, so that code which is not yet compiled
     * cannot collapse the chain.
     */
    BOUNDED,

    /** Every attempt times out at once, so that the paths of a collapse are compiled. */
    TIMING_OUT
  }

  /** Creates a period with the scenario's riders. */
  public WarmUpLoad(double rateFactor, long durationNanos) {
    this(rateFactor, durationNanos, Riders.UNCHANGED);
  }
}

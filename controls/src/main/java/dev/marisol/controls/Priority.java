package dev.marisol.controls;

/**
 * How important a request is. A higher level may join a longer queue, so it is shed later.
 *
 * @param level 0 to 255, or down to {@code -MAX_DEMOTION} for a {@linkplain #ofDemotion demoted}
 *     request
 */
public record Priority(int level) {
  /** The highest argument of {@link #ofDemotion}. */
  public static final int MAX_DEMOTION = 12;

  /** Work that can be skipped at no cost to a caller. Shed as soon as there is a backlog. */
  public static final Priority BACKGROUND = new Priority(0);

  /** Ordinary work: the middle of the range of {@link #ofRank}. */
  public static final Priority NORMAL = ofRank(0.5);

  /** Work that is shed only when critical work alone exceeds the capacity. */
  public static final Priority CRITICAL = new Priority(254);

  /** Health checks and operator commands. Never shed. */
  public static final Priority EXEMPT = new Priority(255);

  /** Validates {@code level}. */
  public Priority {
    if (level < -MAX_DEMOTION || level > 255) {
      throw new IllegalArgumentException(
          "level must be in [" + -MAX_DEMOTION + ", 255], got " + level);
    }
  }

  /** Returns a priority between background and critical, for {@code rank} in [0, 1]. */
  public static Priority ofRank(double rank) {
    if (!(rank >= 0 && rank <= 1)) {
      throw new IllegalArgumentException("rank must be in [0, 1], got " + rank);
    }
    return new Priority(1 + (int) (rank * 252));
  }

  /**
   * Returns the priority of a client that sends more than others. At {@code demotion} 1 a request
   * may wait for a quarter of the timeout. At 2 it may wait for 6% of it, and less at each further
   * level.
   */
  public static Priority ofDemotion(int demotion) {
    if (demotion < 1 || demotion > MAX_DEMOTION) {
      throw new IllegalArgumentException(
          "demotion must be in [1, " + MAX_DEMOTION + "], got " + demotion);
    }
    return new Priority(-demotion);
  }

  /** Returns the argument of {@link #ofDemotion}, or 0 if this priority is not demoted. */
  public int getDemotion() {
    return Math.max(0, -level);
  }

  /** Returns whether this priority is from {@link #ofDemotion}. */
  public boolean isDemoted() {
    // C2 can merge a comparison of level with that of isCritical, and then return true for a
    // critical priority (JDK-8376400). So this method and the next compare another value.
    return getDemotion() != 0;
  }

  /**
   * Returns whether this is {@link #BACKGROUND} or demoted. Shedding such work is no evidence that
   * other work lacks capacity.
   */
  public boolean isBestEffort() {
    return Math.max(0, level) == 0;
  }

  /** Returns whether this is {@link #CRITICAL} or {@link #EXEMPT}. */
  public boolean isCritical() {
    return level >= CRITICAL.level;
  }
}

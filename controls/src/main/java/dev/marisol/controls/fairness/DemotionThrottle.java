package dev.marisol.controls.fairness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import java.util.Arrays;

/**
 * Sheds demoted requests before they are forwarded, while later servers shed most of them. A
 * refusal costs those servers CPU that light clients need.
 *
 * <p>Each level of demotion forwards a share of its requests. Every 50 ms that share is multiplied
 * by {@code 1.5 * answers / (answers + sheds)}, so it settles where a third of the forwarded
 * requests are shed. An overload of one shard in five therefore throttles nothing. This is the
 * client-side throttling of Google's SRE book, chapter 21. Confined to one thread.
 */
public final class DemotionThrottle {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(50);
  private static final double FORWARDED_PER_ANSWER = 1.5;

  /** Sheds return sooner than answers, so a period may see only sheds. */
  private static final double MIN_FACTOR = 0.25;

  private static final double MIN_SHARE = 1.0 / 1024;

  private final NanoClock clock;
  private final Level[] levels = new Level[Priority.MAX_DEMOTION];

  /** Creates a throttle that forwards everything. */
  public DemotionThrottle(NanoClock clock) {
    this.clock = clock;
    Arrays.setAll(levels, index -> new Level());
  }

  /** Returns false if the caller must shed a request of {@code priority}, which is demoted. */
  public boolean tryForward(Priority priority) {
    return getLevel(priority).tryForward();
  }

  /** Reports the reply to a forwarded request of {@code priority}, which is demoted. */
  public void recordReply(Priority priority, boolean wasShed) {
    Level level = getLevel(priority);
    level.replyCount++;
    level.answerCount += wasShed ? 0 : 1;
  }

  private Level getLevel(Priority priority) {
    return levels[priority.getDemotion() - 1];
  }

  private final class Level {
    private double share = 1;
    private double credit;
    private int replyCount;
    private int answerCount;
    private long periodEndNanos = clock.nanoTime();

    boolean tryForward() {
      long nowNanos = clock.nanoTime();
      if (nowNanos - periodEndNanos >= 0) {
        periodEndNanos = nowNanos + PERIOD_NANOS;
        double answeredShare = replyCount == 0 ? 1 : (double) answerCount / replyCount;
        double factor = Math.max(MIN_FACTOR, FORWARDED_PER_ANSWER * answeredShare);
        share = Math.max(MIN_SHARE, Math.min(1, share * factor));
        replyCount = 0;
        answerCount = 0;
      }
      credit += share;
      if (credit < 1) {
        return false;
      }
      credit--;
      return true;
    }
  }
}

package dev.marisol.services.tier;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;

/** How a tier treats the deadline that travels with a request. */
public interface DeadlinePolicy {
  /** Without {@code deadlines}: each attempt gets the tier's own timeout, and nothing expires. */
  DeadlinePolicy PER_ATTEMPT =
      new DeadlinePolicy() {
        @Override
        public boolean isExpired(RequestContext context, long nowNanos) {
          return false;
        }

        @Override
        public long getTimeoutNanos(
            RequestContext context, long nowNanos, long attemptTimeoutNanos) {
          return attemptTimeoutNanos;
        }
      };

  /** The {@code deadlines} control: the rider's deadline bounds every attempt and every queue. */
  DeadlinePolicy END_TO_END =
      new DeadlinePolicy() {
        @Override
        public boolean isExpired(RequestContext context, long nowNanos) {
          return nowNanos >= context.deadline().getExpiryNanos();
        }

        @Override
        public long getTimeoutNanos(
            RequestContext context, long nowNanos, long attemptTimeoutNanos) {
          return context.deadline().getExpiryNanos() == Deadline.NEVER
              ? attemptTimeoutNanos
              : Math.max(0, context.deadline().getExpiryNanos() - nowNanos);
        }
      };

  /**
   * Returns {@link #PER_ATTEMPT} for a service that may outlast its controls. Its requests expire
   * once {@code stage} has switched to {@code deadlines}.
   */
  static DeadlinePolicy createPerAttempt(NodeStage stage) {
    return new DeadlinePolicy() {
      @Override
      public boolean isExpired(RequestContext context, long nowNanos) {
        return stage.isExpired(context);
      }

      @Override
      public long getTimeoutNanos(RequestContext context, long nowNanos, long attemptTimeoutNanos) {
        return PER_ATTEMPT.getTimeoutNanos(context, nowNanos, attemptTimeoutNanos);
      }
    };
  }

  /** Returns whether the request is to be dropped. */
  boolean isExpired(RequestContext context, long nowNanos);

  /** Returns the timeout of an attempt sent now, given the tier's {@code attemptTimeoutNanos}. */
  long getTimeoutNanos(RequestContext context, long nowNanos, long attemptTimeoutNanos);
}

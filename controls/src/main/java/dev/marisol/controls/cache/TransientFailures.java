package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Recognizes the failures of a source that is overloaded or unreachable. */
final class TransientFailures {
  /** Bounds the search, since causes can form a cycle. */
  private static final int MAX_CAUSE_DEPTH = 32;

  private static final List<Class<? extends Exception>> TYPES =
      List.of(
          ShedException.class,
          TimeoutException.class,
          RejectedExecutionException.class,
          InterruptedIOException.class,
          SocketException.class,
          UnknownHostException.class,
          SQLTransientException.class,
          SQLRecoverableException.class);

  /** Connection exception, insufficient resources, and cancellation or shutdown. */
  private static final List<String> SQL_STATE_CLASSES = List.of("08", "53", "57");

  private TransientFailures() {}

  /** Returns whether {@code failure} or one of its causes is known to be transient. */
  static boolean isTransient(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_DEPTH)
        .anyMatch(
            cause ->
                TYPES.stream().anyMatch(type -> type.isInstance(cause))
                    || hasTransientState(cause));
  }

  /** Some drivers, such as PostgreSQL's, use one exception class for all errors. */
  private static boolean hasTransientState(Throwable cause) {
    String state = cause instanceof SQLException exception ? exception.getSQLState() : null;
    return state != null && SQL_STATE_CLASSES.stream().anyMatch(state::startsWith);
  }
}

package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes the failures of a source that is overloaded or unreachable. */
final class TransientFailures {
  /** Bounds the search, since causes can form a cycle. */
  private static final int MAX_CAUSE_DEPTH = 32;

  private static final List<Class<? extends Exception>> TYPES =
      List.of(
          ShedException.class,
          RejectedExecutionException.class,
          InterruptedIOException.class,
          SocketException.class,
          ClosedChannelException.class,
          UnknownHostException.class,
          SQLTransientException.class,
          SQLRecoverableException.class);

  /** Spring's types, by name, since this module has no dependency. */
  private static final Pattern SPRING_TYPE_NAMES =
      Pattern.compile(
          "org\\.springframework\\..*[.$](TooManyRequests|BadGateway|ServiceUnavailable|GatewayTimeout"
              + "|ResourceAccessException|WebClientRequestException|TransientDataAccessException)");

  /** The message of gRPC's exceptions starts with the status code. */
  private static final Pattern GRPC_CODES =
      Pattern.compile("DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE");

  /**
   * Connection exception, rollback, insufficient resources, lock timeout, and cancellation or
   * shutdown.
   */
  private static final List<String> SQL_STATE_PREFIXES = List.of("08", "40", "53", "55P03", "57");

  private TransientFailures() {}

  /** Returns whether {@code failure} or one of its causes is known to be transient. */
  static boolean isTransient(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_DEPTH)
        .anyMatch(
            cause ->
                TYPES.stream().anyMatch(type -> type.isInstance(cause))
                    || hasTransientTypeName(cause)
                    || hasTransientGrpcCode(cause)
                    || hasTransientState(cause));
  }

  /** The timeouts of the JDK's HTTP client, Netty, Lettuce and JPA share no supertype. */
  private static boolean hasTransientTypeName(Throwable cause) {
    return Stream.<Class<?>>iterate(cause.getClass(), Objects::nonNull, Class::getSuperclass)
        .map(Class::getName)
        .anyMatch(
            name -> name.endsWith("TimeoutException") || SPRING_TYPE_NAMES.matcher(name).matches());
  }

  private static boolean hasTransientGrpcCode(Throwable cause) {
    return cause.getClass().getName().startsWith("io.grpc.")
        && GRPC_CODES.matcher(String.valueOf(cause.getMessage())).lookingAt();
  }

  /** Some drivers, such as PostgreSQL's, use one exception class for all errors. */
  private static boolean hasTransientState(Throwable cause) {
    String state = cause instanceof SQLException exception ? exception.getSQLState() : null;
    return state != null && SQL_STATE_PREFIXES.stream().anyMatch(state::startsWith);
  }
}

package dev.marisol.controls.cache;

import dev.marisol.controls.admission.ShedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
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
          CancellationException.class,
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
      Pattern.compile("CANCELLED|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED|UNAVAILABLE");

  /**
   * Connection exception, rollback, insufficient resources, lock timeout, and cancellation or
   * shutdown.
   */
  private static final List<String> SQL_STATE_PREFIXES = List.of("08", "40", "53", "55P03", "57");

  /**
   * A pool's error for a broken connection has no SQLSTATE, and a rollback hides the cause. Nor
   * have the timeouts of Tomcat JDBC and DBCP2.
   */
  private static final Pattern POOL_ERRORS =
      Pattern.compile("(?i)connection.* closed|Timeout: Pool empty|pool error Timeout");

  /** The JDK's HTTP client reports a closed connection so. Another EOF may be about the content. */
  private static final String CONNECTION_EOF_MESSAGE = "EOF reached while reading";

  private TransientFailures() {}

  /** Returns whether {@code failure} or one of its causes is known to be transient. */
  static boolean isTransient(Throwable failure) {
    return hasBrokenBody(failure)
        || streamCauses(failure)
            .anyMatch(
                cause ->
                    TYPES.stream().anyMatch(type -> type.isInstance(cause))
                        || hasTransientTypeName(cause)
                        || (cause instanceof EOFException
                            && CONNECTION_EOF_MESSAGE.equals(cause.getMessage()))
                        || hasTransientGrpcCode(cause)
                        || hasTransientState(cause));
  }

  private static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_DEPTH);
  }

  /** Spring has no type for an I/O error after the headers. Jackson's are about the content. */
  private static boolean hasBrokenBody(Throwable failure) {
    return streamCauses(failure)
        .dropWhile(cause -> !cause.getClass().getName().startsWith("org.springframework.web."))
        .anyMatch(
            cause ->
                cause instanceof IOException
                    && !cause.getClass().getName().startsWith("com.fasterxml."));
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
    if (!(cause instanceof SQLException exception)) {
      return false;
    }
    String state = exception.getSQLState();
    return state == null
        ? POOL_ERRORS.matcher(String.valueOf(cause.getMessage())).find()
        : SQL_STATE_PREFIXES.stream().anyMatch(state::startsWith);
  }
}

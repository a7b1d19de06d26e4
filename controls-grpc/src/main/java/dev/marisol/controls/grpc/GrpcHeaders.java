package dev.marisol.controls.grpc;

import io.grpc.Metadata;
import java.util.List;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Text headers by name, and the two that gRPC's own retries use. */
final class GrpcHeaders {
  /** Present on an attempt that a gRPC retry or hedging policy sent. */
  static final String PREVIOUS_ATTEMPTS = "grpc-previous-rpc-attempts";

  /** A trailer. A negative value tells a gRPC retry policy not to retry. */
  static final String RETRY_PUSHBACK = "grpc-retry-pushback-ms";

  private GrpcHeaders() {}

  static @Nullable String getValue(Metadata headers, String name) {
    return headers.get(createKey(name));
  }

  static List<String> listValues(Metadata headers, String name) {
    Iterable<String> values = headers.getAll(createKey(name));
    return values == null ? List.of() : StreamSupport.stream(values.spliterator(), false).toList();
  }

  static void setValue(Metadata headers, String name, String value) {
    Metadata.Key<String> key = createKey(name);
    headers.discardAll(key);
    headers.put(key, value);
  }

  private static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}

package dev.marisol.proxy;

import dev.marisol.controls.ContextHeaders;
import io.netty.util.AsciiString;

/**
 * The names of {@link ContextHeaders} as bytes in lower case, which both protocols send as they
 * are.
 */
final class ContextHeaderNames {
  static final AsciiString TIMEOUT = AsciiString.of(ContextHeaders.TIMEOUT_HEADER).toLowerCase();
  static final AsciiString RETRY = AsciiString.of(ContextHeaders.RETRY_HEADER).toLowerCase();
  private static final AsciiString PRIORITY =
      AsciiString.of(ContextHeaders.PRIORITY_HEADER).toLowerCase();

  private ContextHeaderNames() {}

  static CharSequence convertName(String name) {
    return switch (name) {
      case ContextHeaders.TIMEOUT_HEADER -> TIMEOUT;
      case ContextHeaders.PRIORITY_HEADER -> PRIORITY;
      default -> name;
    };
  }
}

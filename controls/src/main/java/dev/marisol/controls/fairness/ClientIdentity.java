package dev.marisol.controls.fairness;

import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where an HTTP request states its client: in a header, or else in a cookie, or else by its
 * address. A client can choose its own headers and cookies, so name one that your authentication
 * sets or checks. Immutable.
 *
 * @param headerName null if no header identifies a client
 * @param cookieName null if no cookie does
 */
public record ClientIdentity(@Nullable String headerName, @Nullable String cookieName) {
  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9!#$%&'*+.^_`|~-]+");

  /** Identifies every client by its address. */
  public static final ClientIdentity ADDRESS = new ClientIdentity(null, null);

  /** Validates the names. */
  public ClientIdentity {
    requireToken("headerName", headerName);
    requireToken("cookieName", cookieName);
  }

  /**
   * Returns the client id of a request.
   *
   * @param getter returns the value of a header, or null if it is absent
   */
  public long readClientId(Function<String, @Nullable String> getter, String address) {
    String value = headerName == null ? null : getter.apply(headerName);
    if (value == null && cookieName != null) {
      value = findCookie(getter, cookieName);
    }
    // The prefix keeps a value from passing for the address of another client.
    return value == null ? ClientIds.hashText(address) : ClientIds.hashText("=" + value);
  }

  static @Nullable String findCookie(Function<String, @Nullable String> getter, String name) {
    String cookies = getter.apply("Cookie");
    if (cookies == null) {
      return null;
    }
    for (String cookie : cookies.split(";", -1)) {
      int separatorIndex = cookie.indexOf('=');
      if (separatorIndex > 0 && cookie.substring(0, separatorIndex).strip().equals(name)) {
        return cookie.substring(separatorIndex + 1).strip();
      }
    }
    return null;
  }

  private static void requireToken(String parameter, @Nullable String name) {
    if (name != null && !TOKEN.matcher(name).matches()) {
      throw new IllegalArgumentException(parameter + " must be an HTTP token, got '" + name + "'");
    }
  }
}

package dev.marisol.controls.fairness;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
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

  /** {@code 192.0.2.1:443} or {@code [2001:db8::1]:443}, as some load balancers forward them. */
  private static final Pattern ADDRESS_WITH_PORT =
      Pattern.compile("([^:\\[]+):\\d+|\\[(.+)](?::\\d+)?");

  /** Identifies every client by its address. */
  public static final ClientIdentity ADDRESS = new ClientIdentity(null, null);

  /** Validates the names. */
  public ClientIdentity {
    requireToken("headerName", headerName);
    requireToken("cookieName", cookieName);
  }

  /**
   * Returns the client id of a request. A request with two different values is identified by its
   * address, since the service may authenticate either of them.
   *
   * @param getter returns the values of all the fields with a header's name
   * @param address the client's IP address. A port is ignored
   */
  public long readClientId(Function<String, List<String>> getter, String address) {
    List<String> values = headerName == null ? List.of() : getter.apply(headerName);
    if (values.isEmpty() && cookieName != null) {
      values = findCookies(getter, cookieName);
    }
    if (values.isEmpty() || (values.size() > 1 && Set.copyOf(values).size() > 1)) {
      return ClientIds.hashText(removePort(address));
    }
    // The prefix keeps a value from passing for the address of another client.
    return ClientIds.hashText("=" + values.get(0));
  }

  /** Returns the values of the cookie {@code name}. HTTP/2 clients send one field per cookie. */
  static List<String> findCookies(Function<String, List<String>> getter, String name) {
    List<String> values = new ArrayList<>();
    for (String field : getter.apply("Cookie")) {
      for (String cookie : field.split(";", -1)) {
        int separatorIndex = cookie.indexOf('=');
        if (separatorIndex > 0 && cookie.substring(0, separatorIndex).strip().equals(name)) {
          values.add(decodeCookie(cookie.substring(separatorIndex + 1).strip()));
        }
      }
    }
    return values;
  }

  /** Frameworks remove quotes and percent-encoding, so one session has many spellings. */
  private static String decodeCookie(String text) {
    boolean isQuoted = text.length() > 1 && text.startsWith("\"") && text.endsWith("\"");
    String value = isQuoted ? text.substring(1, text.length() - 1) : text;
    try {
      return URLDecoder.decode(value, StandardCharsets.ISO_8859_1);
    } catch (IllegalArgumentException notEncoded) {
      return value;
    }
  }

  private static String removePort(String address) {
    if (address.indexOf(':') < 0) {
      return address;
    }
    Matcher matcher = ADDRESS_WITH_PORT.matcher(address);
    return matcher.matches() ? matcher.group(address.startsWith("[") ? 2 : 1) : address;
  }

  private static void requireToken(String parameter, @Nullable String name) {
    if (name != null && !TOKEN.matcher(name).matches()) {
      throw new IllegalArgumentException(parameter + " must be an HTTP token, got '" + name + "'");
    }
  }
}

package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpScheme;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The origin of one upstream server. Immutable.
 *
 * @param host a name or an IP address, without brackets
 */
public record UpstreamAddress(String host, int port, boolean usesTls, Resolver resolver) {
  private static final Resolver SYSTEM_RESOLVER = InetAddress::getAllByName;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:(?<scheme>https?)://)?(?:(?<name>[\\w.-]+)|\\[(?<ipv6>[0-9a-fA-F:.]+)])"
              + "(?::(?<port>[0-9]{1,5}))?/?");
  private static final int MAX_PORT = 65_535;

  /** Looks up the addresses of a host name, the preferred one first. It may block. */
  @FunctionalInterface
  public interface Resolver {
    InetAddress[] resolveName(String hostName) throws UnknownHostException;
  }

  /** Creates an origin whose host the system resolves. */
  public UpstreamAddress(String host, int port, boolean usesTls) {
    this(host, port, usesTls, SYSTEM_RESOLVER);
  }

  /**
   * Parses {@code HOST:PORT}, {@code http://HOST[:PORT]} or {@code https://HOST[:PORT]}.
   *
   * @throws IllegalArgumentException for any other text
   */
  public static UpstreamAddress parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (matcher.matches() && (matcher.group("scheme") != null || matcher.group("port") != null)) {
      boolean usesTls = "https".equals(matcher.group("scheme"));
      String portText = matcher.group("port");
      int port = portText == null ? getDefaultPort(usesTls) : Integer.parseInt(portText);
      if (port >= 1 && port <= MAX_PORT) {
        return new UpstreamAddress(
            Objects.requireNonNullElse(matcher.group("name"), matcher.group("ipv6")),
            port,
            usesTls);
      }
    }
    throw new IllegalArgumentException("must be HOST:PORT, or an http or https URL without a path");
  }

  private static int getDefaultPort(boolean usesTls) {
    return (usesTls ? HttpScheme.HTTPS : HttpScheme.HTTP).port();
  }

  /** Returns the value of a {@code Host} header for this server. */
  String getAuthority() {
    return (host.contains(":") ? "[" + host + "]" : host)
        + (port == getDefaultPort(usesTls) ? "" : ":" + port);
  }

  @Override
  public String toString() {
    return (usesTls ? "https://" : "http://") + getAuthority();
  }
}

package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.marisol.controls.Mode;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.fairness.WaitingRoom;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.RoutePattern;
import dev.marisol.proxy.UpstreamAddress;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * What {@code marisol proxy} reads from its YAML file and its options. It has the syntax and the
 * error messages of a scenario.
 *
 * @param drainTimeout how long requests may take to end after SIGTERM
 */
public record ProxyConfiguration(ProxySettings settings, Duration drainTimeout) {
  private static final List<String> KEYS =
      List.of(
          "listen",
          "upstream",
          "timeout",
          "healthy_share",
          "critical",
          "background",
          "exempt",
          "long_poll",
          "coalesce",
          "client_header",
          "client_cookie",
          "client_burst",
          "no_fairness",
          "waiting_room_key",
          "mode",
          "metrics",
          "tls_certificate",
          "tls_key",
          "upstream_protocol",
          "upstream_ca",
          "upstream_insecure",
          "rewrite_host",
          "trust_forwarded",
          "idle_timeout",
          "drain_timeout",
          "event_loops");

  private static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(25);
  private static final int MAX_UPSTREAM_COUNT = 100;
  private static final int MAX_ROUTES_PER_KEY = 100;
  private static final int MAX_EVENT_LOOP_COUNT = 64;
  private static final int MAX_KEY_BYTES = 4096;
  private static final int MAX_PORT = 65_535;
  private static final Pattern SOCKET_ADDRESS = Pattern.compile("(.+):([0-9]{1,5})");

  /**
   * Reads {@code file}, if there is one, and replaces its keys with {@code options}.
   *
   * @param options the values of each given option, by its name, such as {@code --long-poll}
   * @throws ScenarioException if a key or a value is invalid
   */
  public static ProxyConfiguration read(@Nullable Path file, Map<String, List<String>> options) {
    Value.Mapping values =
        file == null ? Value.Mapping.fromTexts("proxy", Map.of()) : readFile(file);
    Path fileDirectory = file == null ? Path.of("") : file.resolveSibling("");
    for (Map.Entry<String, List<String>> option : options.entrySet()) {
      String name = option.getKey();
      List<Value> scalars =
          option.getValue().stream().<Value>map(text -> new Value.Scalar(name, text)).toList();
      values =
          values.withEntry(
              name.substring("--".length()).replace('-', '_'),
              scalars.size() == 1 ? scalars.get(0) : new Value.Sequence(name, scalars));
    }
    Field root = new Field("", values);
    root.rejectUnknownKeys(KEYS);
    Function<Field, Path> pathReader =
        field ->
            readPath(
                field, options.containsKey(field.value().origin()) ? Path.of("") : fileDirectory);
    return new ProxyConfiguration(
        readSettings(root, pathReader),
        readDuration(root.get("drain_timeout"), Duration.ZERO, DEFAULT_DRAIN_TIMEOUT));
  }

  /** Returns the name of {@code mode} in options and files, such as {@code observe-only}. */
  public static String formatMode(Mode mode) {
    return mode.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Parses the name of a mode, which {@code origin} has given. */
  public static Mode parseMode(String origin, String text) {
    return readMode(new Field("mode", new Value.Scalar(origin, text)));
  }

  /** Parses a local {@code HOST:PORT}, which {@code origin} has given. */
  public static InetSocketAddress parseSocketAddress(String origin, String text) {
    return readSocketAddress(new Field("listen", new Value.Scalar(origin, text)));
  }

  private static Mode readMode(Field field) {
    List<String> names = Arrays.stream(Mode.values()).map(ProxyConfiguration::formatMode).toList();
    return field.isAbsent()
        ? Mode.ENFORCE
        : Mode.valueOf(field.readChoice(names).toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private static Value.Mapping readFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      Value root = YamlCodec.parse(new UnicodeReader(input), line -> file + ":" + line);
      return new Field("the file", root).readMapping();
    } catch (IOException failure) {
      throw new ScenarioException(file + ": cannot be read: " + failure, failure);
    }
  }

  private static ProxySettings readSettings(Field root, Function<Field, Path> pathReader) {
    Field certificate = root.get("tls_certificate");
    Field key = root.get("tls_key");
    Field healthyShare = root.get("healthy_share");
    Field metrics = root.get("metrics");
    Field eventLoops = root.get("event_loops");
    return new ProxySettings(
        readSocketAddress(root.get("listen")),
        certificate.isAbsent() && key.isAbsent()
            ? null
            : new ProxySettings.Tls(pathReader.apply(certificate), pathReader.apply(key)),
        readUpstreams(root, pathReader),
        new ProxySettings.Routes(
            root.get("exempt").isAbsent()
                ? ProxySettings.Routes.DEFAULT_EXEMPT
                : readRoutes(root.get("exempt")),
            readRoutes(root.get("critical")),
            readRoutes(root.get("background")),
            readRoutes(root.get("long_poll")),
            readRoutes(root.get("coalesce"))),
        readClients(root, pathReader),
        readDuration(root.get("timeout"), Duration.ofMillis(1), ProxySettings.NO_TIMEOUT),
        healthyShare.isAbsent()
            ? ProxySettings.DEFAULT_HEALTHY_TIMEOUT_SHARE
            : healthyShare.readDouble(0.5, 1),
        readDuration(
            root.get("idle_timeout"), Duration.ofSeconds(1), ProxySettings.DEFAULT_IDLE_TIMEOUT),
        readMode(root.get("mode")),
        readFlag(root.get("trust_forwarded"))
            ? ProxySettings.ForwardingHeaders.EXTEND
            : ProxySettings.ForwardingHeaders.REPLACE,
        metrics.isAbsent() ? null : readSocketAddress(metrics),
        eventLoops.isAbsent()
            ? ProxySettings.getDefaultEventLoopCount()
            : eventLoops.readInt(1, MAX_EVENT_LOOP_COUNT));
  }

  private static ProxySettings.Upstreams readUpstreams(
      Field root, Function<Field, Path> pathReader) {
    Field upstream = root.get("upstream");
    List<UpstreamAddress> addresses =
        readList(upstream, MAX_UPSTREAM_COUNT, UpstreamAddress::parse);
    if (addresses.isEmpty() || Set.copyOf(addresses).size() < addresses.size()) {
      throw upstream.createError("must list one or more distinct servers, such as 127.0.0.1:3000");
    }
    Field protocol = root.get("upstream_protocol");
    Field caFile = root.get("upstream_ca");
    boolean isInsecure = readFlag(root.get("upstream_insecure"));
    if (!caFile.isAbsent()
        && (isInsecure || addresses.stream().noneMatch(UpstreamAddress::usesTls))) {
      throw caFile.createError("needs an https upstream, and excludes upstream_insecure");
    }
    return new ProxySettings.Upstreams(
        addresses,
        !protocol.isAbsent() && protocol.readChoice(List.of("http1", "http2")).equals("http2"),
        caFile.isAbsent() ? null : pathReader.apply(caFile),
        !isInsecure,
        readFlag(root.get("rewrite_host")));
  }

  private static ProxySettings.Clients readClients(Field root, Function<Field, Path> pathReader) {
    Field burst = root.get("client_burst");
    Field keyFile = root.get("waiting_room_key");
    return new ProxySettings.Clients(
        new ClientIdentity(
            readToken(root.get("client_header")), readToken(root.get("client_cookie"))),
        !readFlag(root.get("no_fairness")),
        burst.isAbsent()
            ? ClientRanker.DEFAULT_BURST_COUNT
            : burst.readInt(1, ClientRanker.MAX_BURST_COUNT),
        keyFile.isAbsent() ? null : readKey(keyFile, pathReader.apply(keyFile)));
  }

  private static @Nullable String readToken(Field field) {
    if (field.isAbsent()) {
      return null;
    }
    String name = field.readText();
    if (name.isEmpty() || HttpHeaderValidationUtil.validateToken(name) >= 0) {
      throw field.createError("must be the name of a header or cookie, such as session_id");
    }
    return name;
  }

  private static SecretKey readKey(Field field, Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_KEY_BYTES + 1), ISO_8859_1);
      // Copies of one secret can differ in their line end, and would reject each other's tickets.
      byte[] key = StringUtils.stripEnd(text, "\r\n").getBytes(ISO_8859_1);
      if (key.length < WaitingRoom.MIN_KEY_BYTES || text.length() > MAX_KEY_BYTES) {
        throw field.createError(
            "must be a file of %d to %d secret bytes"
                .formatted(WaitingRoom.MIN_KEY_BYTES, MAX_KEY_BYTES));
      }
      return new SecretKeySpec(key, "HmacSHA256");
    } catch (IOException failure) {
      throw field.createError("cannot be read: " + failure);
    }
  }

  private static List<RoutePattern> readRoutes(Field field) {
    return readList(field, MAX_ROUTES_PER_KEY, RoutePattern::parse);
  }

  /** Reads a list, or a single value whose entries commas separate, as in an option. */
  private static <T> List<T> readList(Field field, int maxCount, Function<String, T> parser) {
    List<Field> elements =
        field.value() instanceof Value.Scalar scalar
            ? Arrays.stream(field.readText().split(",", -1))
                .map(text -> new Field(field.path(), new Value.Scalar(scalar.origin(), text)))
                .toList()
            : field.readList();
    if (elements.size() > maxCount) {
      throw field.createError("must have at most " + maxCount + " entries");
    }
    List<T> values = new ArrayList<>();
    for (Field element : elements) {
      try {
        values.add(parser.apply(element.readText().strip()));
      } catch (IllegalArgumentException invalid) {
        throw element.createError(String.valueOf(invalid.getMessage()));
      }
    }
    return List.copyOf(values);
  }

  private static InetSocketAddress readSocketAddress(Field field) {
    Matcher matcher = SOCKET_ADDRESS.matcher(field.isAbsent() ? "" : field.readText());
    if (matcher.matches() && Integer.parseInt(matcher.group(2)) <= MAX_PORT) {
      InetSocketAddress address =
          new InetSocketAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
      if (!address.isUnresolved()) {
        return address;
      }
    }
    throw field.createError("must be a local HOST:PORT, such as 127.0.0.1:8080 or 0.0.0.0:8080");
  }

  private static Path readPath(Field field, Path directory) {
    Path file = field.isAbsent() ? directory : directory.resolve(field.readLine(Short.MAX_VALUE));
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw field.createError(
          field.path().equals("waiting_room_key")
              ? "must be a readable file"
              : "must be a readable PEM file");
    }
    return file;
  }

  private static Duration readDuration(Field field, Duration min, Duration defaultValue) {
    return field.isAbsent() ? defaultValue : field.readDuration(min);
  }

  private static boolean readFlag(Field field) {
    return !field.isAbsent() && field.readBoolean();
  }
}

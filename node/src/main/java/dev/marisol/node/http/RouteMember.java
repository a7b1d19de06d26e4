package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@code booking_nodes} member, which is the last one in the problem of a slow refusal.
 *
 * @param remainingBody the problem without that member, which equals a prebuilt one
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RouteMember(List<Integer> bookingNodes, byte[] remainingBody) {
  private static final String PREFIX = ",\"booking_nodes\":[";
  private static final Pattern MEMBER =
      Pattern.compile(Pattern.quote(PREFIX) + "((?:[0-9]{1,9}(?:,[0-9]{1,9})*+)?)]}$");
  private static final Pattern INDEX = Pattern.compile("[0-9]+");

  static Response addRoute(Response problem, List<Integer> bookingNodes) {
    String openObject = new String(problem.body(), 0, problem.body().length - 1, UTF_8);
    String body =
        bookingNodes.stream()
            .map(String::valueOf)
            .collect(Collectors.joining(",", openObject + PREFIX, "]}"));
    return new Response(problem.status(), problem.headers(), body.getBytes(UTF_8));
  }

  /** Returns null if {@code body} does not end with the member. */
  static @Nullable RouteMember findInBody(byte[] body) {
    Matcher member = MEMBER.matcher(new String(body, UTF_8));
    if (!member.find()) {
      return null;
    }
    List<Integer> bookingNodes =
        INDEX
            .matcher(member.group(1))
            .results()
            .map(index -> Integer.valueOf(index.group()))
            .toList();
    return new RouteMember(bookingNodes, member.replaceFirst("}").getBytes(UTF_8));
  }
}

package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code booking_nodes} member, which is the last one in the problem of a slow refusal.
 *
 * @param remainingBody the problem without that member, which equals a prebuilt one
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RouteMember(List<Integer> bookingNodes, byte[] remainingBody) {
  private static final byte[] PREFIX = ",\"booking_nodes\":[".getBytes(US_ASCII);
  private static final int MAX_INDEX_DIGITS = 9;

  static Response addRoute(Response problem, List<Integer> bookingNodes) {
    StringBuilder indexes = new StringBuilder();
    for (int index : bookingNodes) {
      indexes.append(indexes.isEmpty() ? "" : ",").append(index);
    }
    byte[] suffix = indexes.append("]}").toString().getBytes(US_ASCII);
    int openLength = problem.body().length - 1;
    byte[] body = Arrays.copyOf(problem.body(), openLength + PREFIX.length + suffix.length);
    System.arraycopy(PREFIX, 0, body, openLength, PREFIX.length);
    System.arraycopy(suffix, 0, body, openLength + PREFIX.length, suffix.length);
    return new Response(problem.status(), problem.headers(), body);
  }

  /** Returns null if {@code body} does not end with the member. */
  static @Nullable RouteMember findInBody(byte[] body) {
    int listEnd = body.length - 2;
    int listStart = listEnd;
    while (listStart > 0 && body[listStart - 1] != '[') {
      listStart--;
    }
    int memberStart = listStart - PREFIX.length;
    if (memberStart < 0
        || body[listEnd] != ']'
        || body[listEnd + 1] != '}'
        || !Arrays.equals(body, memberStart, listStart, PREFIX, 0, PREFIX.length)) {
      return null;
    }
    List<Integer> bookingNodes = new ArrayList<>();
    int indexStart = listStart;
    for (int position = listStart; listStart < listEnd && position <= listEnd; position++) {
      if (position == listEnd || body[position] == ',') {
        long index = PlainRead.parseNumber(body, indexStart, position);
        if (index < 0 || position - indexStart > MAX_INDEX_DIGITS) {
          return null;
        }
        bookingNodes.add((int) index);
        indexStart = position + 1;
      }
    }
    byte[] remainingBody = Arrays.copyOf(body, memberStart + 1);
    remainingBody[memberStart] = '}';
    return new RouteMember(bookingNodes, remainingBody);
  }
}

package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The short path of a read must agree with the general one wherever it takes a request. */
class PlainReadTest {
  private final RequestCodec codec =
      new RequestCodec(TestGateway.INVENTORY, TestGateway.SHADOW_TRAINS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheKeyOfExactlyThePathsThatDecodeAsAReadWithoutAQuery(boolean isWarmingUp) {
    Random random = new Random(1);
    int keyCount = 0;
    for (int index = 0; index < 20_000; index++) {
      long train =
          random.nextInt(24) + (random.nextBoolean() ? TestGateway.SHADOW_TRAINS.firstNumber() : 0);
      var path = new StringBuilder("/v1/trains/" + train + "/days/" + random.nextInt(7));
      path.append("/availability");
      int position = random.nextInt(path.length());
      switch (random.nextInt(4)) {
        case 0 -> path.setCharAt(position, "/?9-a ".charAt(random.nextInt(6)));
        case 1 -> path.deleteCharAt(position);
        case 2 -> path.setLength(random.nextInt(3) == 0 ? position : path.length());
        default -> {}
      }
      byte[] padded = ("xx" + path + "yy").getBytes(ISO_8859_1);

      int key = codec.findReadKey(padded, 2, padded.length - 2, isWarmingUp);

      Message actual = key == PlainRead.INVALID ? null : new ReadAvailability(key);
      assertThat(actual).as("%s", path).isEqualTo(decodePath(path.toString(), isWarmingUp));
      keyCount += actual == null ? 0 : 1;
    }
    assertThat(keyCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "007, 7",
    "9223372036854775807, 9223372036854775807",
    "9223372036854775808, -2",
    "9999999999999999999, -2",
    "18446744073709551617, -2",
    "'', -2",
    "-1, -2",
    "1.5, -2"
  })
  void parsesOnlyDigitsThatFitALong(String text, long expected) {
    assertThat(PlainRead.parseNumber(text.getBytes(ISO_8859_1), 0, text.length()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 100_000})
  void keepsEveryStreamUntilItIsRemovedOrReportedAsDisplaced(int maxIdGap) {
    Random random = new Random(maxIdGap);
    PlainStreams streams = new PlainStreams();
    Set<Integer> expected = new HashSet<>();
    List<Integer> addedIds = new ArrayList<>();
    int streamId = 1;
    for (int step = 0; step < 10_000; step++) {
      streamId += 2 * (1 + random.nextInt(maxIdGap));
      int displacedId = streams.add(streamId);
      assertThat(displacedId == PlainStreams.NONE || expected.remove(displacedId)).isTrue();
      expected.add(streamId);
      addedIds.add(streamId);
      int earlierId = addedIds.get(Math.max(0, step - random.nextInt(step % 7 == 0 ? 5000 : 3)));
      assertThat(streams.remove(earlierId)).isEqualTo(expected.remove(earlierId));
      streams.shrinkIfEmpty();
      assertThat(streams.size()).isEqualTo(expected.size());
    }
    assertThat(addedIds).allMatch(id -> streams.contains(id) == expected.contains(id));
  }

  @Test
  void findsTheRouteThatItAddsAndNoDamagedOne() {
    Response problem = ResponseCodec.encodeProblem(Refusal.SHED);
    for (List<Integer> route : List.of(List.<Integer>of(), List.of(0), List.of(12, 3, 456))) {
      byte[] body = RouteMember.addRoute(problem, route).body();
      RouteMember member = RouteMember.findInBody(body);
      assertThat(member).extracting(RouteMember::bookingNodes).isEqualTo(route);
      assertThat(member).extracting(RouteMember::remainingBody).isEqualTo(problem.body());
    }
    for (String list : List.of("[1,]}", "[,1]}", "[a]}", "[1]", "[1234567890]}", "[")) {
      assertThat(
              RouteMember.findInBody(("{\"a\":1,\"booking_nodes\":" + list).getBytes(ISO_8859_1)))
          .as(list)
          .isNull();
    }
    assertThat(RouteMember.findInBody(Request.NO_BODY)).isNull();
  }

  private @Nullable Message decodePath(String path, boolean isWarmingUp) {
    try {
      Request request = new Request("GET", path, null, null, null, null, null, Request.NO_BODY);
      return path.contains("?") ? null : codec.decode(request, isWarmingUp);
    } catch (ProblemException exception) {
      return null;
    }
  }
}

package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.settings.Inventory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the codec with Jackson on random and on damaged bodies. */
class AvailabilityJsonTest {
  private final Random random = new Random(1);

  @Test
  void writesWhatJacksonWritesAndAcceptsNothingElse() throws ProblemException {
    int rejectedCount = 0;
    for (int sample = 0; sample < 10_000; sample++) {
      Inventory inventory = new Inventory(1 + random.nextInt(20_000), 120, 1 + random.nextInt(70));
      int key = random.nextInt(inventory.countKeys());
      Availability availability = drawAvailability(inventory);
      AvailabilityJson codec = new AvailabilityJson(inventory);

      byte[] body = codec.encode(key, availability);
      assertThat(body).isEqualTo(encodeWithJackson(inventory, key, availability));
      assertThat(codec.decode(key, body)).isEqualTo(availability);

      byte[] damaged = damageBody(body);
      try {
        assertThat(encodeWithJackson(inventory, key, codec.decode(key, damaged)))
            .isEqualTo(damaged);
      } catch (ProblemException rejected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(9000);
  }

  private static byte[] encodeWithJackson(Inventory inventory, int key, Availability availability) {
    return JsonObject.write(
        json -> {
          json.writeNumberField("train", inventory.getTrain(key));
          json.writeNumberField("day", inventory.getDay(key));
          json.writeNumberField("seats", inventory.seats());
          json.writeNumberField("available", inventory.seats() - availability.sold().countSold());
          json.writeStringField("sold", HexFormat.of().formatHex(availability.sold().getBytes()));
          json.writeNumberField("age_ms", NANOSECONDS.toMillis(availability.ageNanos()));
        });
  }

  private Availability drawAvailability(Inventory inventory) {
    SeatMap sold = SeatMap.createEmpty(inventory.seats());
    for (int seat = 0; seat < inventory.seats(); seat++) {
      sold = random.nextBoolean() ? sold.withSold(seat) : sold;
    }
    return new Availability(sold, MILLISECONDS.toNanos(random.nextInt(1 << random.nextInt(31))));
  }

  private byte[] damageBody(byte[] body) {
    if (random.nextInt(4) == 0) {
      return Arrays.copyOf(body, random.nextInt(body.length));
    }
    body[random.nextInt(body.length)] = (byte) random.nextInt(256);
    return body;
  }
}

package dev.marisol.services.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.disk.TermStart;
import dev.marisol.services.store.ledger.SavedBooking;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The simulated tests of the store pass every message through this codec too. */
class ReplicationCodecTest {
  private static final ReplicationCodec CODEC = new ReplicationCodec();

  @Property(seed = "1", tries = 20_000)
  void rejectsArbitraryBytesOrRoundTripsThem(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // Mostly zeros and ones, which are valid lengths and booleans, so decoding gets past them.
    byte[] bytes = new byte[random.nextInt(30, 200)];
    for (int offset = 0; offset < bytes.length; offset++) {
      bytes[offset] = (byte) (random.nextInt(30) == 0 ? random.nextInt() : random.nextInt(3) / 2);
    }
    bytes[0] = (byte) random.nextInt(10);
    // The tags of a result and of the Raft message in it.
    bytes[23] = (byte) random.nextInt(5);
    bytes[29] = (byte) random.nextInt(5);
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    Message message;
    try {
      message = CODEC.decode(input);
    } catch (IllegalArgumentException | IndexOutOfBoundsException rejected) {
      return;
    }
    ByteBuf output = encode(message);
    assertThat(output.readableBytes()).isEqualTo(input.readerIndex());
    assertThat(CODEC.decode(output)).hasToString(message.toString());
  }

  @Test
  void limitsBatchSize() {
    SnapshotOffer largest = createOffer(ReplicationCodec.MAX_BATCH_SIZE);
    assertThat(encode(largest).readableBytes()).isLessThan(256 * 1024);
    assertThat(CODEC.decode(encode(largest))).isEqualTo(largest);
    ByteBuf oversized = encode(createOffer(ReplicationCodec.MAX_BATCH_SIZE + 1));
    assertThatThrownBy(() -> CODEC.decode(oversized)).hasMessageContaining("batch size");
  }

  private static SnapshotOffer createOffer(int bookingCount) {
    SavedBooking booking = new SavedBooking(1, 2, new BookSeat(3, "x".repeat(64), 4, 2));
    Snapshot snapshot =
        new Snapshot(new LogPosition(5, 6), 7, Collections.nCopies(256, new TermStart(5, 1, 9)));
    return new SnapshotOffer(
        1,
        8,
        true,
        10,
        snapshot,
        new Generations(List.of(0, 3, 1)),
        11,
        Collections.nCopies(bookingCount, booking));
  }

  private static ByteBuf encode(Message message) {
    ByteBuf output = Unpooled.buffer();
    CODEC.encode(message, output);
    return output;
  }
}

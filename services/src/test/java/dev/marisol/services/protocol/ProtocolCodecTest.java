package dev.marisol.services.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.cache.KeyGroup;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.CacheMessage.EntryCount;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Get;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.CacheMessage.ReadEntryCount;
import dev.marisol.services.protocol.CacheMessage.ReadFillToken;
import dev.marisol.services.protocol.RelayMessage.PollRelay;
import dev.marisol.services.protocol.RelayMessage.RelayedChanges;
import dev.marisol.services.protocol.RelayMessage.ShardChanges;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.StatusMessage.Capacity;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.LoadSummary;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.Pong;
import dev.marisol.services.protocol.StatusMessage.PopularityReport;
import dev.marisol.services.protocol.StatusMessage.ReadCapacity;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.protocol.StatusMessage.ReadPopularity;
import dev.marisol.services.protocol.StatusMessage.SurveyCells;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.protocol.StoreMessage.FailedCall;
import dev.marisol.services.protocol.StoreMessage.LeaderComplaint;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.LedgerPage;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.protocol.StoreMessage.ReadLedger;
import dev.marisol.services.protocol.StoreMessage.ReadSyncTime;
import dev.marisol.services.protocol.StoreMessage.RelayedComplaint;
import dev.marisol.services.protocol.StoreMessage.Sale;
import dev.marisol.services.protocol.StoreMessage.SoldOutConflict;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ProtocolCodecTest {
  private static final SeatMap SOLD = SeatMap.createEmpty(600).withSold(599);
  private static final SeatSnapshot SNAPSHOT = new SeatSnapshot(SOLD, 1, -9, 2, 3);
  private static final FillToken TOKEN = new FillToken(3, -4);
  private static final List<Message> MESSAGES =
      List.of(
          SNAPSHOT,
          new ReadAvailability(1, 0.25f, ReadAvailability.MAX_EDGE_ANSWER_COUNT),
          new Get(2),
          new Availability(SOLD, 6),
          new Miss(TOKEN, null, true, 0, 0),
          new Miss(TOKEN, SNAPSHOT, false, 9, -7),
          new Fill(3, TOKEN, SOLD, 4, -9, 5),
          Refusal.OUTCOME_UNKNOWN,
          new RoutedRefusal(Refusal.SHED, List.of(2, 0)),
          new BookSeat(4, "a-1", 5, BookSeat.ANY_SEAT, -6),
          new BookingResult(BookingResult.Status.EXISTING, 6, 7),
          new ReadBooking(5, "b_2"),
          new ReadEntryCount(),
          new ReadFillToken(),
          new FillToken(-3, 4),
          new EntryCount(7),
          new PollChanges(6),
          new PollRelay(3, List.of(1L, PollChanges.LATEST)),
          new SurveyCells(2, 5),
          new LoadSummary(3, 45_000, 0.9, 0.8, 1000, List.of(0.002, 0.0)),
          new RelayedChanges(
              List.of(new ShardChanges(1, 2, new Changes(3, List.of(new Sale(4, 5)), -9)))),
          new Changes(7, List.of(new Sale(8, 9)), -9),
          new NotLeader(StoreMessage.NO_LEADER),
          new ReadLeader(),
          new LeaderStatus(2, 10, 12),
          new LeaderComplaint(3, 4),
          new FailedCall(3),
          new ReadSyncTime(),
          new ReadLedger(3, 9),
          new LedgerPage(ByteBuffer.wrap(new byte[] {1, 2, 3}), -4),
          MeasureReplica.REPLICATION_LATENCY,
          new Measurement(12),
          new ConfirmTerm(4, new IncarnationVector(2, List.of(-3L, 0L, -5L))),
          new RelayedComplaint(2, 5, 7),
          new SoldOutConflict(
              BookingResult.withoutBooking(BookingResult.Status.SOLD_OUT), List.of(-1, 7)),
          new Ping(),
          new Pong(7),
          new ReadLoad(),
          new LoadReport(7.5, 1.5, 2.5),
          new ReadPopularity(),
          new PopularityReport(1, List.of(new KeyGroup(2.5, 0.5))),
          new ReadCapacity(),
          new Capacity(11));

  private final ProtocolCodec codec = new ProtocolCodec();

  @Test
  void decodesWhatItEncodes() {
    for (Message message : MESSAGES) {
      ByteBuf buffer = encode(message);

      assertThat(codec.decode(buffer)).isEqualTo(message);
      assertThat(buffer.readableBytes()).isZero();
    }
  }

  @Property(seed = "1", tries = 5000)
  void rejectsDamagedInputOrDecodesEncodableMessage(
      @ForAll @IntRange(max = 999) int messageIndex,
      @ForAll @IntRange(max = 200) int offset,
      @ForAll byte value,
      @ForAll boolean isTruncated) {
    ByteBuf buffer = encode(MESSAGES.get(messageIndex % MESSAGES.size()));
    int index = offset % buffer.readableBytes();
    if (isTruncated) {
      assertThatThrownBy(() -> codec.decode(buffer.writerIndex(index)))
          .isInstanceOf(IndexOutOfBoundsException.class);
      return;
    }
    Message decoded;
    try {
      decoded = codec.decode(buffer.setByte(index, value));
    } catch (IllegalArgumentException | IndexOutOfBoundsException rejected) {
      return;
    }
    assertThat(codec.decode(encode(decoded))).isEqualTo(decoded);
  }

  private ByteBuf encode(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    codec.encode(message, buffer);
    return buffer;
  }
}

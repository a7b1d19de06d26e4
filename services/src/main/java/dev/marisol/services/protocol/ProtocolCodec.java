package dev.marisol.services.protocol;

import dev.marisol.controls.cache.KeyGroup;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.MessageCodec;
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
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The wire format of this package's messages: a one-byte tag, then the record's components. */
public final class ProtocolCodec implements MessageCodec {
  private static final Refusal[] REFUSALS = Refusal.values();
  private static final MeasureReplica[] MEASUREMENTS = MeasureReplica.values();
  private static final BookingResult.Status[] BOOKING_STATUSES = BookingResult.Status.values();

  private record Format<T extends Message>(
      Class<T> type, BiConsumer<T, ByteBuf> writer, Function<ByteBuf, T> reader) {
    void write(Message message, ByteBuf output) {
      writer.accept(type.cast(message), output);
    }
  }

  // Nearly all messages have these formats. The JIT inlines a constant, but not an array's element.
  private static final Format<SeatSnapshot> SNAPSHOT =
      new Format<>(SeatSnapshot.class, ProtocolCodec::writeSnapshot, ProtocolCodec::readSnapshot);
  private static final Format<ReadAvailability> READ =
      new Format<>(
          ReadAvailability.class,
          (message, output) ->
              output
                  .writeInt(message.key())
                  .writeFloat(message.edgeShare())
                  .writeByte(message.edgeAnswerCount()),
          input ->
              new ReadAvailability(input.readInt(), input.readFloat(), input.readUnsignedByte()));
  private static final Format<Refusal> REFUSAL =
      new Format<>(
          Refusal.class,
          (message, output) -> output.writeByte(Arrays.binarySearch(REFUSALS, message)),
          input -> REFUSALS[input.readByte()]);

  /** A format's index is its tag. The most frequent messages come first. */
  private static final Format<?>[] FORMATS = {
    SNAPSHOT,
    READ,
    new Format<>(
        Get.class,
        (message, output) -> output.writeInt(message.key()),
        input -> new Get(input.readInt())),
    new Format<>(
        Miss.class,
        ProtocolCodec::writeMiss,
        input ->
            new Miss(
                readToken(input),
                input.readBoolean() ? readSnapshot(input) : null,
                input.readBoolean(),
                input.readInt(),
                input.readLong())),
    new Format<>(
        Fill.class,
        (message, output) ->
            writeSeatMap(
                    message.sold(), writeToken(message.token(), output.writeInt(message.key())))
                .writeLong(message.version())
                .writeLong(message.salesHash())
                .writeLong(message.ttlNanos()),
        input ->
            new Fill(
                input.readInt(),
                readToken(input),
                readSeatMap(input),
                input.readLong(),
                input.readLong(),
                input.readLong())),
    REFUSAL,
    new Format<>(
        BookSeat.class,
        (message, output) ->
            writeId(message.bookingId(), output.writeInt(message.key()))
                .writeLong(message.rider())
                .writeInt(message.seat())
                .writeLong(message.requestId()),
        input ->
            new BookSeat(
                input.readInt(),
                readId(input),
                input.readLong(),
                input.readInt(),
                input.readLong())),
    new Format<>(
        BookingResult.class,
        (message, output) ->
            output
                .writeByte(Arrays.binarySearch(BOOKING_STATUSES, message.status()))
                .writeInt(message.seat())
                .writeLong(message.rider()),
        input ->
            new BookingResult(
                BOOKING_STATUSES[input.readByte()], input.readInt(), input.readLong())),
    new Format<>(
        ReadBooking.class,
        (message, output) -> writeId(message.bookingId(), output.writeInt(message.key())),
        input -> new ReadBooking(input.readInt(), readId(input))),
    new Format<>(
        PollChanges.class,
        (message, output) -> output.writeLong(message.version()),
        input -> new PollChanges(input.readLong())),
    new Format<>(Changes.class, ProtocolCodec::writeChanges, ProtocolCodec::readChanges),
    new Format<>(
        PollRelay.class,
        (message, output) ->
            writeList(
                message.versions(), output.writeShort(message.firstShard()), output::writeLong),
        input -> new PollRelay(input.readUnsignedShort(), readList(input, input::readLong))),
    new Format<>(
        RelayedChanges.class,
        (message, output) ->
            writeList(
                message.shards(),
                output,
                relayed ->
                    writeChanges(
                        relayed.changes(),
                        output.writeShort(relayed.shard()).writeLong(relayed.currentAtNanos()))),
        input ->
            new RelayedChanges(
                readList(
                    input,
                    () ->
                        new ShardChanges(
                            input.readUnsignedShort(), input.readLong(), readChanges(input))))),
    new Format<>(
        NotLeader.class,
        (message, output) -> output.writeByte(message.leaderReplica()),
        input -> new NotLeader(input.readByte())),
    new Format<>(ReadLeader.class, (message, output) -> {}, input -> new ReadLeader()),
    new Format<>(
        LeaderStatus.class,
        (message, output) ->
            output
                .writeByte(message.leaderReplica())
                .writeInt(message.term())
                .writeLong(message.readNanos()),
        input -> new LeaderStatus(input.readByte(), input.readInt(), input.readLong())),
    new Format<>(
        LeaderComplaint.class,
        (message, output) -> output.writeInt(message.term()).writeLong(message.excessNanos()),
        input -> new LeaderComplaint(input.readInt(), input.readLong())),
    new Format<>(
        FailedCall.class,
        (message, output) -> output.writeInt(message.term()),
        input -> new FailedCall(input.readInt())),
    new Format<>(
        MeasureReplica.class,
        (message, output) -> output.writeByte(Arrays.binarySearch(MEASUREMENTS, message)),
        input -> MEASUREMENTS[input.readByte()]),
    new Format<>(
        Measurement.class,
        (message, output) -> output.writeLong(message.durationNanos()),
        input -> new Measurement(input.readLong())),
    new Format<>(
        ConfirmTerm.class,
        (message, output) -> message.sender().writeTo(output.writeInt(message.term())),
        input -> new ConfirmTerm(input.readInt(), IncarnationVector.readFrom(input))),
    new Format<>(
        RelayedComplaint.class,
        (message, output) ->
            output
                .writeByte(message.follower())
                .writeInt(message.term())
                .writeLong(message.excessNanos()),
        input -> new RelayedComplaint(input.readByte(), input.readInt(), input.readLong())),
    new Format<>(SoldOutConflict.class, ProtocolCodec::writeConflict, ProtocolCodec::readConflict),
    new Format<>(ReadEntryCount.class, (message, output) -> {}, input -> new ReadEntryCount()),
    new Format<>(
        EntryCount.class,
        (message, output) -> output.writeInt(message.entryCount()),
        input -> new EntryCount(input.readInt())),
    new Format<>(ReadFillToken.class, (message, output) -> {}, input -> new ReadFillToken()),
    new Format<>(FillToken.class, ProtocolCodec::writeToken, ProtocolCodec::readToken),
    new Format<>(ReadSyncTime.class, (message, output) -> {}, input -> new ReadSyncTime()),
    new Format<>(
        ReadLedger.class,
        (message, output) -> output.writeInt(message.firstIndex()).writeInt(message.endIndex()),
        input -> new ReadLedger(input.readInt(), input.readInt())),
    new Format<>(
        LedgerPage.class,
        (message, output) ->
            output
                .writeInt(message.bookings().remaining())
                .writeBytes(message.bookings().duplicate())
                .writeLong(message.endHash()),
        input ->
            new LedgerPage(
                ByteBuffer.wrap(ByteBufUtil.getBytes(input.readSlice(input.readInt()))),
                input.readLong())),
    new Format<>(Ping.class, (message, output) -> {}, input -> new Ping()),
    new Format<>(
        Pong.class,
        (message, output) -> output.writeLong(message.transitNanos()),
        input -> new Pong(input.readLong())),
    new Format<>(ReadLoad.class, (message, output) -> {}, input -> new ReadLoad()),
    new Format<>(
        LoadReport.class,
        (message, output) ->
            output
                .writeDouble(message.arrivalRate())
                .writeDouble(message.capacity())
                .writeDouble(message.answerRate()),
        input -> new LoadReport(input.readDouble(), input.readDouble(), input.readDouble())),
    new Format<>(ReadPopularity.class, (message, output) -> {}, input -> new ReadPopularity()),
    new Format<>(
        PopularityReport.class,
        (message, output) ->
            writeList(
                message.groups(),
                output.writeInt(message.nearEntryCount()),
                group -> output.writeDouble(group.keyCount()).writeDouble(group.readShare())),
        input ->
            new PopularityReport(
                input.readInt(),
                readList(input, () -> new KeyGroup(input.readDouble(), input.readDouble())))),
    new Format<>(
        SurveyCells.class,
        (message, output) -> output.writeShort(message.firstCell()).writeShort(message.cellCount()),
        input -> new SurveyCells(input.readUnsignedShort(), input.readUnsignedShort())),
    new Format<>(
        LoadSummary.class,
        (message, output) ->
            writeList(
                message.bookingShares(),
                output
                    .writeShort(message.cellCount())
                    .writeDouble(message.answerRate())
                    .writeDouble(message.utilization())
                    .writeDouble(message.shardUtilization())
                    .writeDouble(message.shardCapacity()),
                output::writeDouble),
        input ->
            new LoadSummary(
                input.readUnsignedShort(),
                input.readDouble(),
                input.readDouble(),
                input.readDouble(),
                input.readDouble(),
                readList(input, input::readDouble))),
    new Format<>(ReadCapacity.class, (message, output) -> {}, input -> new ReadCapacity()),
    new Format<>(
        Capacity.class,
        (message, output) -> output.writeLong(message.requestsPerSecond()),
        input -> new Capacity(input.readLong())),
    new Format<>(
        Availability.class,
        (message, output) -> writeSeatMap(message.sold(), output).writeLong(message.ageNanos()),
        input -> new Availability(readSeatMap(input), input.readLong())),
    new Format<>(
        RoutedRefusal.class,
        (message, output) ->
            writeList(
                message.bookingNodes(),
                output.writeByte(Arrays.binarySearch(REFUSALS, message.refusal())),
                output::writeInt),
        input -> new RoutedRefusal(REFUSALS[input.readByte()], readList(input, input::readInt))),
  };

  private static final int SNAPSHOT_TAG = findTag(SeatSnapshot.class);
  private static final int READ_TAG = findTag(ReadAvailability.class);
  private static final int REFUSAL_TAG = findTag(Refusal.class);

  @Override
  public void encode(Message message, ByteBuf output) {
    if (message instanceof ReadAvailability read) {
      READ.writer().accept(read, output.writeByte(READ_TAG));
    } else if (message instanceof SeatSnapshot snapshot) {
      SNAPSHOT.writer().accept(snapshot, output.writeByte(SNAPSHOT_TAG));
    } else if (message instanceof Refusal refusal) {
      REFUSAL.writer().accept(refusal, output.writeByte(REFUSAL_TAG));
    } else {
      int tag = findTag(message.getClass());
      FORMATS[tag].write(message, output.writeByte(tag));
    }
  }

  private static int findTag(Class<? extends Message> type) {
    for (int tag = 0; tag < FORMATS.length; tag++) {
      if (FORMATS[tag].type() == type) {
        return tag;
      }
    }
    throw new IllegalArgumentException("no wire format for " + type.getName());
  }

  @Override
  public Message decode(ByteBuf input) {
    int tag = input.readUnsignedByte();
    if (tag == READ_TAG) {
      return READ.reader().apply(input);
    } else if (tag == SNAPSHOT_TAG) {
      return SNAPSHOT.reader().apply(input);
    } else if (tag == REFUSAL_TAG) {
      return REFUSAL.reader().apply(input);
    } else if (tag >= FORMATS.length) {
      throw new IllegalArgumentException("unknown message tag " + tag);
    }
    return FORMATS[tag].reader().apply(input);
  }

  private static void writeConflict(SoldOutConflict conflict, ByteBuf output) {
    output.writeByte(Arrays.binarySearch(BOOKING_STATUSES, conflict.result().status()));
    writeList(conflict.idHashes(), output, output::writeInt);
  }

  private static SoldOutConflict readConflict(ByteBuf input) {
    BookingResult result = BookingResult.withoutBooking(BOOKING_STATUSES[input.readByte()]);
    return new SoldOutConflict(result, readList(input, input::readInt));
  }

  private static void writeSnapshot(SeatSnapshot snapshot, ByteBuf output) {
    writeSeatMap(snapshot.sold(), output)
        .writeLong(snapshot.version())
        .writeLong(snapshot.salesHash())
        .writeLong(snapshot.currentAtNanos())
        .writeLong(snapshot.expiresAtNanos());
  }

  private static SeatSnapshot readSnapshot(ByteBuf input) {
    return new SeatSnapshot(
        readSeatMap(input), input.readLong(), input.readLong(), input.readLong(), input.readLong());
  }

  private static void writeMiss(Miss miss, ByteBuf output) {
    SeatSnapshot expired = miss.expired();
    writeToken(miss.token(), output).writeBoolean(expired != null);
    if (expired != null) {
      writeSnapshot(expired, output);
    }
    output
        .writeBoolean(miss.feedCurrent())
        .writeInt(miss.entryCount())
        .writeLong(miss.emptiedAtNanos());
  }

  private static void writeChanges(Changes changes, ByteBuf output) {
    output.writeLong(changes.fromVersion()).writeInt(changes.sales().size());
    for (Sale sale : changes.sales()) {
      output.writeInt(sale.key()).writeInt(sale.seat());
    }
    output.writeLong(changes.endHash());
  }

  private static Changes readChanges(ByteBuf input) {
    long fromVersion = input.readLong();
    int saleCount = input.readInt();
    if (saleCount < 0 || saleCount > Changes.MAX_SALES) {
      throw new IllegalArgumentException(
          "sale count must be in [0, " + Changes.MAX_SALES + "], got " + saleCount);
    }
    List<Sale> sales = new ArrayList<>();
    for (int index = 0; index < saleCount; index++) {
      sales.add(new Sale(input.readInt(), input.readInt()));
    }
    return new Changes(fromVersion, sales, input.readLong());
  }

  private static <T> void writeList(List<T> elements, ByteBuf output, Consumer<T> writer) {
    output.writeShort(elements.size());
    elements.forEach(writer);
  }

  private static <T> List<T> readList(ByteBuf input, Supplier<T> reader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      elements.add(reader.get());
    }
    return elements;
  }

  private static ByteBuf writeToken(FillToken token, ByteBuf output) {
    return output.writeLong(token.incarnation()).writeLong(token.issuedAtNanos());
  }

  private static FillToken readToken(ByteBuf input) {
    return new FillToken(input.readLong(), input.readLong());
  }

  private static ByteBuf writeSeatMap(SeatMap seatMap, ByteBuf output) {
    return output.writeShort(seatMap.getBytes().length).writeBytes(seatMap.getBytes());
  }

  private static SeatMap readSeatMap(ByteBuf input) {
    byte[] bits = new byte[input.readUnsignedShort()];
    input.readBytes(bits);
    return SeatMap.wrap(bits);
  }

  private static ByteBuf writeId(String bookingId, ByteBuf output) {
    output.writeByte(bookingId.length()).writeCharSequence(bookingId, StandardCharsets.ISO_8859_1);
    return output;
  }

  private static String readId(ByteBuf input) {
    return input.readCharSequence(input.readUnsignedByte(), StandardCharsets.ISO_8859_1).toString();
  }
}

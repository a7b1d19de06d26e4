package dev.marisol.services.store.replication;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.MessageCodec;
import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogEntryFormat;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.replication.ReplicationMessage.AdmitLearner;
import dev.marisol.services.store.replication.ReplicationMessage.Append;
import dev.marisol.services.store.replication.ReplicationMessage.AppendRejection;
import dev.marisol.services.store.replication.ReplicationMessage.AppendSuccess;
import dev.marisol.services.store.replication.ReplicationMessage.CopyBatch;
import dev.marisol.services.store.replication.ReplicationMessage.CopyReply;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import dev.marisol.services.store.replication.ReplicationMessage.LogSuffix;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import dev.marisol.services.store.replication.ReplicationMessage.Request;
import dev.marisol.services.store.replication.ReplicationMessage.RequestVote;
import dev.marisol.services.store.replication.ReplicationMessage.Response;
import dev.marisol.services.store.replication.ReplicationMessage.Result;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotProgress;
import dev.marisol.services.store.replication.ReplicationMessage.StepDown;
import dev.marisol.services.store.replication.ReplicationMessage.Superseded;
import dev.marisol.services.store.replication.ReplicationMessage.TakeOver;
import dev.marisol.services.store.replication.ReplicationMessage.Vote;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The wire format between the replicas of a shard: a one-byte tag, then the components. */
public final class ReplicationCodec implements MessageCodec {
  /** The most log entries or bookings in one message, which keeps it under 256 KiB. */
  static final int MAX_BATCH_SIZE = 2048;

  private static final byte APPEND = 0;
  private static final byte RESPONSE = 1;
  private static final byte SNAPSHOT_OFFER = 3;
  private static final byte REQUEST_VOTE = 4;
  private static final byte STEP_DOWN = 5;
  private static final byte TAKE_OVER = 6;
  private static final byte PROBE = 7;
  private static final byte PROBE_REPLY = 2;
  private static final byte LOG_SUFFIX = 8;
  private static final byte REQUEST = 9;
  private static final byte SUPERSEDED = 10;
  private static final byte COPY_REQUEST = 11;
  private static final byte COPY_REPLY = 12;
  private static final byte ADMIT_LEARNER = 13;

  private static final byte VOTE = 0;
  private static final byte APPEND_SUCCESS = 1;
  private static final byte APPEND_REJECTION = 2;
  private static final byte SNAPSHOT_PROGRESS = 3;

  @Override
  public void encode(Message message, ByteBuf output) {
    if (message instanceof Request request) {
      request.sender().writeTo(output.writeByte(REQUEST));
      encode(request.body(), output);
    } else if (message instanceof Append append) {
      RaftMessageFormat.writeMessage(append.request(), output.writeByte(APPEND));
      output.writeBoolean(append.hasQuorum());
    } else if (message instanceof Superseded superseded) {
      output.writeByte(SUPERSEDED).writeLong(superseded.incarnation());
    } else if (message instanceof Response response) {
      response.sender().writeTo(output.writeByte(RESPONSE));
      output
          .writeLong(response.restartToken())
          .writeInt(response.term())
          .writeLong(response.syncNanos());
      writeResult(response.result(), output);
    } else if (message instanceof SnapshotOffer offer) {
      writeOffer(offer, output.writeByte(SNAPSHOT_OFFER));
    } else if (message instanceof RequestVote request) {
      output.writeByte(REQUEST_VOTE).writeByte(request.sender()).writeInt(request.term());
      request.position().writeTo(output).writeBoolean(request.isPreVote());
    } else if (message instanceof StepDown stepDown) {
      output.writeByte(STEP_DOWN).writeByte(stepDown.sender()).writeInt(stepDown.term());
    } else if (message instanceof TakeOver takeOver) {
      takeOver.position().writeTo(output.writeByte(TAKE_OVER).writeInt(takeOver.term()));
    } else if (message instanceof LogSuffix suffix) {
      suffix.previous().writeTo(output.writeByte(LOG_SUFFIX).writeLong(suffix.incarnation()));
      writeBatch(suffix.entries(), LogEntryFormat::writeEntry, output);
    } else if (message instanceof Probe probe) {
      output.writeByte(PROBE).writeByte(probe.sender()).writeLong(probe.incarnation());
      output.writeLong(probe.acceptedId()).writeInt(probe.requiredTerm());
      writeBatch(probe.checkpoints(), (index, buffer) -> buffer.writeLong(index), output);
      writeBatch(probe.currentIncarnations(), Incarnation::writeTo, output);
      writeBatch(probe.openings(), GateOpening::writeTo, output);
      writeBatch(probe.supersededDuplicates(), (id, buffer) -> buffer.writeLong(id), output);
    } else if (message instanceof ProbeReply reply) {
      reply.sender().writeTo(output.writeByte(PROBE_REPLY));
      reply.history().writeTo(output.writeInt(reply.term()));
      output
          .writeBoolean(reply.recovered())
          .writeInt(reply.knownTerm())
          .writeInt(reply.coldStartTerm())
          .writeByte(reply.stoppedReplicaMask())
          .writeBoolean(reply.isSoleWitness())
          .writeBoolean(reply.awaitsSuccessor())
          .writeLong(reply.discardedIndex());
      reply.generations().writeTo(output);
      reply.view().writeTo(output);
    } else if (message instanceof CopyRequest request) {
      request.replacement().writeTo(output.writeByte(COPY_REQUEST));
      output
          .writeLong(request.incarnation())
          .writeInt(request.firstIndex())
          .writeInt(request.maxBookingCount());
      writeBatch(request.checkpoints(), (index, buffer) -> buffer.writeLong(index), output);
      output.writeBoolean(request.isCaughtUp());
    } else if (message instanceof AdmitLearner admission) {
      admission.replacement().writeTo(output.writeByte(ADMIT_LEARNER));
      output.writeLong(admission.incarnation()).writeInt(admission.bookingCount());
    } else if (message instanceof CopyReply reply) {
      writeCopyReply(reply, output.writeByte(COPY_REPLY));
    } else {
      throw new IllegalArgumentException("no wire format for " + message.getClass().getName());
    }
  }

  @Override
  public Message decode(ByteBuf input) {
    byte tag = input.readByte();
    return tag == REQUEST
        ? new Request(Incarnation.readFrom(input), readBody(input.readByte(), input))
        : readBody(tag, input);
  }

  private static ReplicationMessage readBody(byte tag, ByteBuf input) {
    return switch (tag) {
      case APPEND ->
          new Append(readMessage(AppendEntriesRequest.class, input), input.readBoolean());
      case RESPONSE ->
          new Response(
              IncarnationVector.readFrom(input),
              input.readLong(),
              input.readInt(),
              input.readLong(),
              readResult(input));
      case SNAPSHOT_OFFER -> readOffer(input);
      case REQUEST_VOTE ->
          new RequestVote(
              input.readByte(), input.readInt(), LogPosition.readFrom(input), input.readBoolean());
      case SUPERSEDED -> new Superseded(input.readLong());
      case STEP_DOWN -> new StepDown(input.readByte(), input.readInt());
      case TAKE_OVER -> new TakeOver(input.readInt(), LogPosition.readFrom(input));
      case LOG_SUFFIX ->
          new LogSuffix(
              input.readLong(),
              LogPosition.readFrom(input),
              readBatch(LogEntryFormat::readEntry, input));
      case PROBE ->
          new Probe(
              input.readByte(),
              input.readLong(),
              input.readLong(),
              input.readInt(),
              readBatch(ByteBuf::readLong, input),
              readBatch(Incarnation::readFrom, input),
              readBatch(GateOpening::readFrom, input),
              readBatch(ByteBuf::readLong, input));
      case PROBE_REPLY ->
          new ProbeReply(
              IncarnationVector.readFrom(input),
              input.readInt(),
              History.readFrom(input),
              input.readBoolean(),
              input.readInt(),
              input.readInt(),
              input.readByte(),
              input.readBoolean(),
              input.readBoolean(),
              input.readLong(),
              Generations.readFrom(input),
              MembershipView.readFrom(input));
      case COPY_REQUEST ->
          new CopyRequest(
              Replacement.readFrom(input),
              input.readLong(),
              input.readInt(),
              input.readInt(),
              readBatch(ByteBuf::readLong, input),
              input.readBoolean());
      case ADMIT_LEARNER ->
          new AdmitLearner(Replacement.readFrom(input), input.readLong(), input.readInt());
      case COPY_REPLY ->
          new CopyReply(
              Generations.readFrom(input), input.readBoolean() ? readCopyBatch(input) : null);
      default -> throw new IllegalArgumentException("unknown replication message tag " + tag);
    };
  }

  static <T> void writeBatch(List<T> batch, BiConsumer<T, ByteBuf> writer, ByteBuf output) {
    output.writeShort(batch.size());
    batch.forEach(element -> writer.accept(element, output));
  }

  static <T> List<T> readBatch(Function<ByteBuf, T> reader, ByteBuf input) {
    int size = input.readUnsignedShort();
    if (size > MAX_BATCH_SIZE) {
      throw new IllegalArgumentException(
          "batch size must be at most " + MAX_BATCH_SIZE + ", got " + size);
    }
    List<T> batch = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      batch.add(reader.apply(input));
    }
    return batch;
  }

  private static void writeResult(Result result, ByteBuf output) {
    if (result instanceof Vote vote) {
      output.writeByte(VOTE).writeBoolean(vote == Vote.GRANTED);
    } else if (result instanceof AppendSuccess success) {
      RaftMessageFormat.writeMessage(success.response(), output.writeByte(APPEND_SUCCESS));
    } else if (result instanceof AppendRejection rejection) {
      RaftMessageFormat.writeMessage(rejection.response(), output.writeByte(APPEND_REJECTION));
      output.writeLong(rejection.commitIndex());
    } else if (result instanceof SnapshotProgress progress) {
      RaftMessageFormat.writeMessage(progress.response(), output.writeByte(SNAPSHOT_PROGRESS));
      output.writeInt(progress.bookingCount());
    } else {
      throw new IllegalArgumentException("no wire format for " + result.getClass().getName());
    }
  }

  private static Result readResult(ByteBuf input) {
    byte tag = input.readByte();
    return switch (tag) {
      case VOTE -> input.readBoolean() ? Vote.GRANTED : Vote.NONE;
      case APPEND_SUCCESS ->
          new AppendSuccess(readMessage(AppendEntriesSuccessResponse.class, input));
      case APPEND_REJECTION ->
          new AppendRejection(
              readMessage(AppendEntriesFailureResponse.class, input), input.readLong());
      case SNAPSHOT_PROGRESS ->
          new SnapshotProgress(readMessage(InstallSnapshotResponse.class, input), input.readInt());
      default -> throw new IllegalArgumentException("unknown result tag " + tag);
    };
  }

  private static <T extends RaftMessage> T readMessage(Class<T> type, ByteBuf input) {
    RaftMessage message = RaftMessageFormat.readMessage(input);
    if (!type.isInstance(message)) {
      throw new IllegalArgumentException("expected " + type.getSimpleName() + ", got " + message);
    }
    return type.cast(message);
  }

  private static void writeCopyReply(CopyReply reply, ByteBuf output) {
    CopyBatch batch = reply.batch();
    reply.generations().writeTo(output);
    output.writeBoolean(batch != null);
    if (batch != null) {
      batch.history().writeTo(output.writeByte(batch.leaderReplica()));
      batch.snapshot().writeTo(output);
      writeBatch(batch.bookings(), BookingFormat::writeBooking, output);
    }
  }

  private static CopyBatch readCopyBatch(ByteBuf input) {
    return new CopyBatch(
        input.readByte(),
        History.readFrom(input),
        Snapshot.readFrom(input),
        readBatch(BookingFormat::readBooking, input));
  }

  private static void writeOffer(SnapshotOffer offer, ByteBuf output) {
    output.writeByte(offer.sender()).writeInt(offer.term());
    output.writeBoolean(offer.hasQuorum()).writeLong(offer.flowControlSequenceNumber());
    offer.snapshot().writeTo(output);
    offer.generations().writeTo(output);
    writeBatch(offer.bookings(), BookingFormat::writeBooking, output.writeInt(offer.firstIndex()));
  }

  private static SnapshotOffer readOffer(ByteBuf input) {
    return new SnapshotOffer(
        input.readByte(),
        input.readInt(),
        input.readBoolean(),
        input.readLong(),
        Snapshot.readFrom(input),
        Generations.readFrom(input),
        input.readInt(),
        readBatch(BookingFormat::readBooking, input));
  }
}

package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.LogEntryFormat;
import io.microraft.model.impl.message.DefaultAppendEntriesFailureResponseOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesRequestOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesSuccessResponseOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotResponseOrBuilder;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;

/** The binary form of MicroRaft's messages: the sender, the term, a tag, then the other fields. */
final class RaftMessageFormat {
  private static final byte APPEND_REQUEST = 0;
  private static final byte APPEND_SUCCESS = 1;
  private static final byte APPEND_FAILURE = 2;
  private static final byte SNAPSHOT_RESPONSE = 3;

  private RaftMessageFormat() {}

  static void writeMessage(RaftMessage message, ByteBuf output) {
    output.writeByte(Member.getReplica(message.getSender())).writeInt(message.getTerm());
    if (message instanceof AppendEntriesRequest request) {
      output.writeByte(APPEND_REQUEST).writeInt(request.getPreviousLogTerm());
      output.writeLong(request.getPreviousLogIndex()).writeLong(request.getCommitIndex());
      output.writeLong(request.getFlowControlSequenceNumber());
      ReplicationCodec.writeBatch(request.getLogEntries(), LogEntryFormat::writeEntry, output);
    } else if (message instanceof AppendEntriesSuccessResponse response) {
      output.writeByte(APPEND_SUCCESS).writeLong(response.getLastLogIndex());
      output.writeLong(response.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesFailureResponse response) {
      output.writeByte(APPEND_FAILURE).writeLong(response.getExpectedNextIndex());
      output.writeLong(response.getFlowControlSequenceNumber());
    } else if (message instanceof InstallSnapshotResponse response) {
      output.writeByte(SNAPSHOT_RESPONSE).writeLong(response.getSnapshotIndex());
      output.writeLong(response.getFlowControlSequenceNumber());
    } else {
      throw new IllegalArgumentException("no wire format for " + message.getClass().getName());
    }
  }

  static RaftMessage readMessage(ByteBuf input) {
    Member sender = new Member(input.readByte());
    int term = input.readInt();
    byte tag = input.readByte();
    return switch (tag) {
      case APPEND_REQUEST ->
          new DefaultAppendEntriesRequestOrBuilder()
              .setGroupId(Member.GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(input.readInt())
              .setPreviousLogIndex(input.readLong())
              .setCommitIndex(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .setLogEntries(ReplicationCodec.readBatch(LogEntryFormat::readEntry, input))
              .build();
      case APPEND_SUCCESS ->
          new DefaultAppendEntriesSuccessResponseOrBuilder()
              .setGroupId(Member.GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case APPEND_FAILURE ->
          new DefaultAppendEntriesFailureResponseOrBuilder()
              .setGroupId(Member.GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case SNAPSHOT_RESPONSE ->
          new DefaultInstallSnapshotResponseOrBuilder()
              .setGroupId(Member.GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      default -> throw new IllegalArgumentException("unknown Raft message tag " + tag);
    };
  }
}

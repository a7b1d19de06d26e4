package dev.marisol.services.store.replication;

import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What {@code incarnation} knew when its gate opened. It never changes, so any replica may relay it
 * to one that cannot reach the member. See {@link MembershipView} for the lists.
 */
record GateOpening(
    Incarnation incarnation, List<Incarnation> predecessors, List<Incarnation> acceptedAtOpening) {
  static GateOpening of(Member member, ProbeReply reply) {
    return new GateOpening(
        new Incarnation(member, reply.incarnation()),
        reply.view().predecessors(),
        reply.view().acceptedAtOpening());
  }

  static GateOpening readFrom(ByteBuf input) {
    return new GateOpening(
        Incarnation.readFrom(input),
        ReplicationCodec.readBatch(Incarnation::readFrom, input),
        ReplicationCodec.readBatch(Incarnation::readFrom, input));
  }

  void writeTo(ByteBuf output) {
    incarnation.writeTo(output);
    ReplicationCodec.writeBatch(predecessors, Incarnation::writeTo, output);
    ReplicationCodec.writeBatch(acceptedAtOpening, Incarnation::writeTo, output);
  }
}

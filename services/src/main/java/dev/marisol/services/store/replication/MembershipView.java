package dev.marisol.services.store.replication;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;

/**
 * The part of a replica's {@link Membership} that its probe replies carry.
 *
 * @param accepted for each other member, the incarnation that it accepted last
 * @param superseded the latest superseded incarnations of each other member, and those of {@code
 *     accepted} that are
 * @param predecessors the replica's own incarnations that were superseded when its gate opened
 * @param acceptedAtOpening {@code accepted} at that time
 */
record MembershipView(
    List<Incarnation> accepted,
    List<Incarnation> superseded,
    List<Incarnation> predecessors,
    List<Incarnation> acceptedAtOpening) {
  static MembershipView readFrom(ByteBuf input) {
    return new MembershipView(
        ReplicationCodec.readBatch(Incarnation::readFrom, input),
        ReplicationCodec.readBatch(Incarnation::readFrom, input),
        ReplicationCodec.readBatch(Incarnation::readFrom, input),
        ReplicationCodec.readBatch(Incarnation::readFrom, input));
  }

  void writeTo(ByteBuf output) {
    ReplicationCodec.writeBatch(accepted, Incarnation::writeTo, output);
    ReplicationCodec.writeBatch(superseded, Incarnation::writeTo, output);
    ReplicationCodec.writeBatch(predecessors, Incarnation::writeTo, output);
    ReplicationCodec.writeBatch(acceptedAtOpening, Incarnation::writeTo, output);
  }

  Optional<Incarnation> findAccepted(Member member) {
    return accepted.stream().filter(incarnation -> incarnation.member().equals(member)).findAny();
  }

  boolean isCurrent(Incarnation incarnation) {
    return accepted.contains(incarnation) && !superseded.contains(incarnation);
  }
}

package dev.marisol.services.store.replication;

import io.netty.buffer.ByteBuf;

/** One start of {@code member}. */
record Incarnation(Member member, long id) {
  static Incarnation readFrom(ByteBuf input) {
    return new Incarnation(new Member(input.readByte()), input.readLong());
  }

  void writeTo(ByteBuf output) {
    output.writeByte(member.replica()).writeLong(id);
  }
}

package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.Generations;
import io.netty.buffer.ByteBuf;

/**
 * One start of {@code member}.
 *
 * @param id a set sign bit, the generation of the machine, and random bits. So every message that
 *     names an incarnation also shows whether its machine is retired
 */
record Incarnation(Member member, long id) {
  private static final int RANDOM_BIT_COUNT = Long.SIZE - 1 - Generations.BIT_COUNT;

  static long createId(int generation, long randomBits) {
    return Long.MIN_VALUE
        | (long) generation << RANDOM_BIT_COUNT
        | (randomBits & ((1L << RANDOM_BIT_COUNT) - 1));
  }

  int getGeneration() {
    return (int) (id >>> RANDOM_BIT_COUNT) & Generations.MAX_VALUE;
  }

  static Incarnation readFrom(ByteBuf input) {
    return new Incarnation(new Member(input.readByte()), input.readLong());
  }

  void writeTo(ByteBuf output) {
    output.writeByte(member.replica()).writeLong(id);
  }
}

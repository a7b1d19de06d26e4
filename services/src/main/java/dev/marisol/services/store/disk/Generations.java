package dev.marisol.services.store.disk;

import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The committed generation of each member of a shard. A generation names the one machine that is
 * the member. The original machine has generation 0, and each replacement has a higher one.
 * Generations only grow, so what two replicas know is merged by taking the maximum.
 *
 * @param values by replica index. A missing element is 0
 */
public record Generations(List<Integer> values) {
  /** The members of a shard that has never replaced one. */
  public static final Generations ORIGINAL = new Generations(List.of());

  /** The bits that an incarnation's id reserves for its generation. */
  public static final int BIT_COUNT = 23;

  public static final int MAX_VALUE = (1 << BIT_COUNT) - 1;

  public Generations {
    values = List.copyOf(values);
    values.forEach(Generations::requireValid);
  }

  /** Returns {@code generation} if it is in {@code [0, MAX_VALUE]}. */
  public static int requireValid(int generation) {
    if (generation < 0 || generation > MAX_VALUE) {
      throw new IllegalArgumentException(
          "generation must be in [0, %d], got %d".formatted(MAX_VALUE, generation));
    }
    return generation;
  }

  /** Returns the generations that {@code entries} name, whether or not they are committed. */
  public static Generations findIn(List<LogEntry> entries) {
    Generations generations = ORIGINAL;
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof Replacement replacement) {
        generations = generations.withGeneration(replacement.replica(), replacement.generation());
      }
    }
    return generations;
  }

  public static Generations readFrom(ByteBuf input) {
    List<Integer> values = new ArrayList<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      values.add(input.readInt());
    }
    return new Generations(values);
  }

  public void writeTo(ByteBuf output) {
    output.writeByte(values.size());
    values.forEach(output::writeInt);
  }

  public int getGeneration(int replica) {
    return replica >= 0 && replica < values.size() ? values.get(replica) : 0;
  }

  /** Returns whether some member has a higher generation here than in {@code other}. */
  public boolean isAheadOf(Generations other) {
    for (int replica = 0; replica < values.size(); replica++) {
      if (values.get(replica) > other.getGeneration(replica)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the higher generation of each member, which is this object if none is higher. */
  public Generations mergeWith(Generations other) {
    if (!other.isAheadOf(this)) {
      return this;
    }
    return new Generations(
        IntStream.range(0, Math.max(values.size(), other.values.size()))
            .mapToObj(replica -> Math.max(getGeneration(replica), other.getGeneration(replica)))
            .toList());
  }

  /** Returns these generations, with at least {@code generation} for {@code replica}. */
  public Generations withGeneration(int replica, int generation) {
    return mergeWith(
        new Generations(
            IntStream.rangeClosed(0, replica)
                .mapToObj(index -> index == replica ? generation : 0)
                .toList()));
  }
}

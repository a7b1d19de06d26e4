package dev.marisol.services.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The incarnations that a store replica accepts as the members of its shard.
 *
 * @param replica the index of that replica
 * @param ids by replica index, its own included, and {@link #NONE} where it accepts none
 */
public record IncarnationVector(int replica, List<Long> ids) {
  /** No incarnation has this id. */
  public static final long NONE = 0;

  public IncarnationVector {
    ids = List.copyOf(ids);
  }

  public static IncarnationVector readFrom(ByteBuf input) {
    int replica = input.readByte();
    List<Long> ids = new ArrayList<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      ids.add(input.readLong());
    }
    return new IncarnationVector(replica, ids);
  }

  public void writeTo(ByteBuf output) {
    output.writeByte(replica).writeByte(ids.size());
    ids.forEach(output::writeLong);
  }

  public long getOwnId() {
    return getId(replica);
  }

  /** Returns whether {@code id} is the accepted incarnation of {@code member}. */
  public boolean acceptsIncarnation(int member, long id) {
    return id != NONE && getId(member) == id;
  }

  /** Returns whether these are two replicas, of which each accepts the other. */
  public boolean agreesWith(IncarnationVector other) {
    return replica != other.replica
        && acceptsIncarnation(other.replica, other.getOwnId())
        && other.acceptsIncarnation(replica, getOwnId());
  }

  private long getId(int member) {
    return member >= 0 && member < ids.size() ? ids.get(member) : NONE;
  }
}

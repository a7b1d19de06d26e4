package dev.marisol.services.store.replication;

import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.InitialDirectory;

/** Why a replica's data directory keeps it from starting. */
public enum DirectoryConflict {
  NONE(0, ""),
  OTHER_CHAIN(1, "holds the data of another chain"),
  DIVERGED(
      2,
      "holds a history that is not its shard's, such as that of a copy of the chain that ran by"
          + " itself"),
  /** No majority tells which side is the shard's. */
  UNDECIDED(3, "holds a history that contradicts another replica's, and either may be the shard's"),

  /** The entries were never committed, unless the later term is foreign. */
  SKIPPED_ENTRIES(
      4,
      "holds bookings that may have been acknowledged, which another replica's later term lacks"),

  UNWRITABLE(5, "cannot be written"),
  LOG_LOST(
      6,
      "has a bookings.log and a raft.log that do not match, and no replica holds the bookings between them"),

  /**
   * Only a replica that a majority would elect has this and the next conflict, which concern its
   * whole shard.
   */
  BEHIND_MARK(7, "lack bookings that the chain has had"),
  CONTRADICTS_MARK(8, "are new, or from another chain, or from a copy that ran by itself"),
  /** The shard serves, so the marks of this replica's host contradict those of another. */
  OTHER_MARK(9, "lacks bookings of the high-water mark on that replica's host");

  private final int code;
  private final String cause;

  DirectoryConflict(int code, String cause) {
    this.code = code;
    this.cause = cause;
  }

  /** Returns the value of the {@code STORE_DIRECTORY_CONFLICT} metric. */
  public int getCode() {
    return code;
  }

  public static DirectoryConflict fromCode(long code) {
    for (DirectoryConflict conflict : values()) {
      if (conflict.code == code) {
        return conflict;
      }
    }
    throw new IllegalArgumentException("unknown directory conflict code " + code);
  }

  /**
   * Returns whether only an attempt to write, and not the start-up gate, shows that it has ended.
   */
  boolean isFoundByWrite() {
    return this == UNWRITABLE || this == LOG_LOST;
  }

  /** Returns whether the shard's directories contradict the high-water mark of a host. */
  public boolean concernsMark() {
    return this == BEHIND_MARK || this == CONTRADICTS_MARK;
  }

  /** Tells an operator the replica, the cause and the repair. */
  public String describeConflict(Topology topology, int nodeIndex) {
    String name = topology.getNodeName(nodeIndex);
    if (concernsMark()) {
      return ("store-%d does not serve: by DIR/high-water-marks.json, the directories that would elect %s"
              + " %s. Stop the chain, move them away, and put back the shard's own. To serve them as"
              + " they are and sell the missing seats again, run marisol restore DIR --shard %1$d")
          .formatted(topology.getShard(nodeIndex), name, cause);
    }
    if (this == OTHER_MARK) {
      return ("%s replicates but will not lead: its shard serves, and %s. If that host's directory"
              + " was of a copy that ran by itself, stop it, delete DIR/high-water-marks.json and"
              + " DIR/high-water-marks there, and start it again. Otherwise the"
              + " shard runs on old directories: stop the chain, and put back its own")
          .formatted(name, cause);
    }
    if (this == UNWRITABLE) {
      return ("%1$s does not vote or serve: its data directory %2$s, and DIR/logs/%1$s.log has the"
              + " error. If the disk is full, free 4 MiB for each replica, and room for new bookings."
              + " The replica tries again every second. If the directory was removed or replaced,"
              + " restart the replica, after you put it back if the shard has no other")
          .formatted(name, cause);
    }
    if (this == LOG_LOST) {
      return ("%1$s does not vote or serve: its data directory %2$s. Its files are unchanged. Stop the"
              + " chain, and put back the matching file, or restore the whole shard from a backup."
              + " DIR/logs/%1$s.log says how to start from bookings.log alone, if that is possible")
          .formatted(name, cause);
    }
    String repair =
        switch (this) {
          case UNDECIDED ->
              "Stop the chain, move the directory that came from elsewhere out of DIR/data (if none"
                  + " did, rename raft.log to %s only in one that holds bookings which a later term lacks)"
                      .formatted(InitialDirectory.DISCARDED_LOG_NAME);
          case SKIPPED_ENTRIES ->
              "Stop the chain, move the directory that came from elsewhere out of DIR/data (only if"
                  + " none did, rename DIR/data/%s/raft.log to %s)"
                      .formatted(name, InitialDirectory.DISCARDED_LOG_NAME);
          default ->
              "Stop the chain, put back its own directory or move DIR/data/" + name + " away";
        };
    return ("%s does not vote or serve: its data directory %s. Its files are unchanged. %s, and"
            + " start again: an empty replica copies the bookings of the others")
        .formatted(name, cause, repair);
  }
}

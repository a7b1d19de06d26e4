package dev.marisol.services.store.disk;

import dev.marisol.services.settings.Topology;

/** A replica must not start from its data directory, and no other replica can repair it. */
public final class DataDirectoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DataDirectoryException(String message) {
    super(message);
  }

  /** Returns an exception that tells an operator the replica, {@code cause} and the repair. */
  public static DataDirectoryException refuseStart(
      Topology topology, int nodeIndex, Exception cause) {
    String name = topology.getNodeName(nodeIndex);
    return new DataDirectoryException(
        "%s cannot use its data directory: %s. Its files are unchanged. Put back its own readable directory%s"
            .formatted(
                name,
                cause instanceof DataDirectoryException ? cause.getMessage() : cause,
                topology.replicas() == 1
                    ? ", from a backup if necessary"
                    : ", or move DIR/data/"
                        + name
                        + " away: an empty replica copies the bookings of the others"));
  }
}

package dev.marisol.services.store.disk;

/** A replica must not start from its data directory, and no other replica can repair it. */
public final class DataDirectoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DataDirectoryException(String message) {
    super(message);
  }
}

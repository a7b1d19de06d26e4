package dev.marisol.runtime;

import java.io.IOException;

/** Another program has deleted, replaced or resized a file that a {@link Storage} has written. */
public final class FileChangedException extends IOException {
  private static final long serialVersionUID = 1;

  public FileChangedException(String name) {
    super(name + " was deleted, replaced or resized by another program");
  }
}

package dev.marisol.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** A flat directory of files, used by one thread at a time. Every call may block. */
public interface Storage {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Returns the synced contents of an existing file. */
  default byte[] readFile(String name) throws IOException {
    try (InputStream input = openFile(name)) {
      return input.readAllBytes();
    }
  }

  /** Returns the synced contents of an existing file as a stream, which the caller must close. */
  InputStream openFile(String name) throws IOException;

  /** Appends to a file, creating it if needed. A crash before {@link #sync} may lose the bytes. */
  void append(String name, byte[] bytes) throws IOException;

  /**
   * Passes the bytes appended to a file to the operating system, so that a program that copies the
   * file sees them. They are not durable. A storage that no other program reads does nothing.
   *
   * @throws IOException as {@link #sync} does. The file may then lack any of the bytes
   */
  default void flush(String name) throws IOException {}

  /**
   * Makes the file and all bytes appended to it durable.
   *
   * @throws FileChangedException if the file must be replaced, as {@link #append} may also report
   */
  void sync(String name) throws IOException;

  /**
   * Drops all but the first {@code size} bytes of a file, and makes those durable.
   *
   * @throws IOException if the file is missing or shorter
   */
  void truncateFile(String name, long size) throws IOException;

  /**
   * Overwrites the first bytes of a synced file in place, and makes them durable. It is atomic only
   * if {@code bytes} fit in one sector. It completes a {@link #sync}, so the latency of a slow-disk
   * fault is not added again.
   *
   * @throws FileChangedException if the file must be replaced
   */
  void overwriteFileStart(String name, byte[] bytes) throws IOException;

  /**
   * Returns whether another program has deleted, replaced or resized a file since its last write.
   * It reads only the file's attributes.
   */
  default boolean isChanged(String name) throws IOException {
    return false;
  }

  /** Replaces or creates a file, atomically and durably. */
  void replaceFile(String name, byte[] contents) throws IOException;
}

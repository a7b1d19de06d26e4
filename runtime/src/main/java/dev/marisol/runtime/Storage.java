package dev.marisol.runtime;

import java.io.IOException;
import java.util.List;

/** A flat directory of files, used by one thread at a time. Every call may block. */
public interface Storage {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Returns the synced contents of an existing file. */
  byte[] readFile(String name) throws IOException;

  /** Appends to a file, creating it if needed. A crash before {@link #sync} may lose the bytes. */
  void append(String name, byte[] bytes) throws IOException;

  /** Makes the file and all bytes appended to it durable. */
  void sync(String name) throws IOException;

  /** Replaces or creates a file, atomically and durably. */
  void replaceFile(String name, byte[] contents) throws IOException;
}

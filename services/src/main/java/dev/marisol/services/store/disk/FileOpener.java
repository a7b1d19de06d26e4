package dev.marisol.services.store.disk;

import java.io.IOException;
import java.io.InputStream;

/** Reads the files of a data directory while another thread writes them. */
@FunctionalInterface
public interface FileOpener {
  /** Returns the contents of a file as a stream, which the caller must close. */
  InputStream openFile(String name) throws IOException;
}

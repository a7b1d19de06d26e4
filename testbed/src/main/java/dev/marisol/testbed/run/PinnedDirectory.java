package dev.marisol.testbed.run;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/** A directory that is held open, so that no later directory can get its file key. Thread-safe. */
public final class PinnedDirectory implements Closeable {
  private final Path path;
  private final FileChannel handle;
  private final String key;

  public PinnedDirectory(Path path) throws IOException {
    this.path = path;
    key = readKey(path);
    handle = FileChannel.open(path, StandardOpenOption.READ);
  }

  /** Returns a value that is equal for all paths of one directory, and differs for a copy. */
  public static String readKey(Path path) throws IOException {
    Object fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    return String.valueOf(fileKey == null ? path.toRealPath() : fileKey);
  }

  public Path getPath() {
    return path;
  }

  public String getKey() {
    return key;
  }

  /** Returns whether the path still names this directory. */
  public boolean isAtPath() {
    try {
      return readKey(path).equals(key);
    } catch (IOException removed) {
      return false;
    }
  }

  /** Throws unless the path still names this directory. Call it before writing through the path. */
  public void requireAtPath() throws IOException {
    if (!isAtPath()) {
      throw new IOException(path + " was moved or removed while in use");
    }
  }

  /** Deletes those of {@code names} that exist, unless the path now names another directory. */
  public void deleteFiles(List<String> names) throws IOException {
    if (isAtPath()) {
      for (String name : names) {
        Files.deleteIfExists(path.resolve(name));
      }
    }
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}

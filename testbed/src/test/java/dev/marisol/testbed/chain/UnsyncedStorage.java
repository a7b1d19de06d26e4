package dev.marisol.testbed.chain;

import dev.marisol.runtime.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Storage whose {@link #sync} and {@link #overwriteFileStart} do nothing. */
record UnsyncedStorage(Storage delegate) implements Storage {
  @Override
  public void sync(String name) {}

  @Override
  public void overwriteFileStart(String name, byte[] bytes) {}

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public InputStream openFile(String name) throws IOException {
    return delegate.openFile(name);
  }

  @Override
  public void truncateFile(String name, long size) throws IOException {
    delegate.truncateFile(name, size);
  }

  @Override
  public void append(String name, byte[] bytes) throws IOException {
    delegate.append(name, bytes);
  }

  @Override
  public void replaceFile(String name, byte[] contents) throws IOException {
    delegate.replaceFile(name, contents);
  }
}

package dev.marisol.testbed.chain;

import dev.marisol.runtime.Storage;
import java.io.IOException;
import java.util.List;

/** Storage whose {@link #sync} does nothing. */
record UnsyncedStorage(Storage delegate) implements Storage {
  @Override
  public void sync(String name) {}

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return delegate.readFile(name);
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

package dev.marisol.testbed.cli;

import java.io.PrintWriter;
import java.io.Writer;

/** Collects what is written until {@link #release}, and passes it on from then on. Thread-safe. */
final class DeferredWriter extends Writer {
  private final PrintWriter target;
  private final StringBuilder pending = new StringBuilder();
  private boolean isReleased;

  DeferredWriter(PrintWriter target) {
    this.target = target;
  }

  synchronized void release() {
    isReleased = true;
    flush();
  }

  @Override
  public synchronized void write(char[] characters, int offset, int length) {
    pending.append(characters, offset, length);
  }

  @Override
  public synchronized void flush() {
    if (isReleased) {
      target.append(pending).flush();
      pending.setLength(0);
    }
  }

  @Override
  public void close() {
    flush();
  }
}

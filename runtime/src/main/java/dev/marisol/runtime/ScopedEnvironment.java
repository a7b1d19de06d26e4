package dev.marisol.runtime;

import dev.marisol.controls.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * An environment whose timers and connections can all be ended at once, so that a service can be
 * replaced in a running process. Confined to its event loop.
 */
public final class ScopedEnvironment {
  private final Environment environment;
  private final Set<Connection> openConnections = new LinkedHashSet<>();
  private boolean closed;

  public ScopedEnvironment(Environment parent) {
    environment =
        new Environment(
            new ScopedLoop(parent.loop()),
            new ScopedTransport(parent.transport()),
            parent.random(),
            null);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Closes every connection. No timer runs afterwards. */
  public void close() {
    closed = true;
    List.copyOf(openConnections).forEach(Connection::close);
  }

  private final class ScopedLoop implements EventLoop {
    private final EventLoop parent;

    ScopedLoop(EventLoop parent) {
      this.parent = parent;
    }

    @Override
    public long nanoTime() {
      return parent.nanoTime();
    }

    @Override
    public long readClock() {
      return parent.readClock();
    }

    @Override
    public long getEpochMillis() {
      return parent.getEpochMillis();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return parent.schedule(
          delayNanos,
          () -> {
            if (!closed) {
              task.run();
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      parent.execute(task);
    }

    @Override
    public void executeAfterPoll(Runnable task) {
      parent.executeAfterPoll(task);
    }

    @Override
    public long getLagNanos() {
      return parent.getLagNanos();
    }

    @Override
    public long getBusyNanos() {
      return parent.getBusyNanos();
    }

    @Override
    public void setPacing(boolean isEnabled, double cpuQuota) {
      parent.setPacing(isEnabled, cpuQuota);
    }

    @Override
    public double getCpuShare() {
      return parent.getCpuShare();
    }

    @Override
    public boolean isThrottled() {
      return parent.isThrottled();
    }

    @Override
    public long getPacedNanos() {
      return parent.getPacedNanos();
    }
  }

  private final class ScopedTransport implements Transport {
    private final Transport parent;

    ScopedTransport(Transport parent) {
      this.parent = parent;
    }

    @Override
    public void listen(Function<Connection, ConnectionHandler> acceptor) {
      parent.listen(connection -> trackConnection(connection, acceptor));
    }

    @Override
    public void connect(
        int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
      parent.connect(nodeIndex, connection -> trackConnection(connection, onOpen), onFailure);
    }

    private ConnectionHandler trackConnection(
        Connection connection, Function<Connection, ConnectionHandler> onOpen) {
      openConnections.add(connection);
      if (closed) {
        environment.loop().execute(connection::close);
      }
      ConnectionHandler handler = onOpen.apply(connection);
      return new ConnectionHandler() {
        @Override
        public void onFrame(Frame frame) {
          handler.onFrame(frame);
        }

        @Override
        public void onClose() {
          openConnections.remove(connection);
          handler.onClose();
        }
      };
    }
  }
}

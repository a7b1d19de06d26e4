package dev.marisol.controls.spring;

import dev.marisol.controls.admission.ServerQueueTimer;
import jakarta.servlet.ServletContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.apache.catalina.Container;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.apache.catalina.connector.Connector;
import org.apache.coyote.AbstractProtocol;
import org.apache.coyote.ProtocolHandler;
import org.apache.tomcat.util.threads.ResizableExecutor;
import org.apache.tomcat.util.threads.ThreadPoolExecutor;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.context.SmartLifecycle;

/**
 * Wraps the executors of the embedded Tomcat in a {@link ServerQueueTimer}, once the connectors
 * have started and created them. Tomcat does not shut down a pool that was wrapped, so this does.
 */
final class TomcatQueueTimer implements SmartLifecycle, DisposableBean {
  private final ServletContext servletContext;
  private final List<ExecutorService> wrappedPools = new ArrayList<>();
  private boolean isInstalled;

  TomcatQueueTimer(ServletContext servletContext) {
    this.servletContext = servletContext;
  }

  /** Runs in the last phase, after that of the web server. */
  @Override
  public void start() {
    isInstalled = true;
    findHandlers().forEach(this::installTimer);
  }

  /**
   * Tomcat reports a maximum of -1 threads for any executor that was set, and has no public way to
   * say that it is still its own.
   */
  private void installTimer(ProtocolHandler handler) {
    boolean isInternal =
        handler instanceof AbstractProtocol<?> protocol && protocol.getMaxThreads() > 0;
    handler.setExecutor(wrapExecutor(handler.getExecutor()));
    if (isInternal) {
      new DirectFieldAccessor(handler).setPropertyValue("endpoint.internalExecutor", true);
    }
  }

  /** Returns an empty list if Tomcat is on the class path but another server runs. */
  List<ProtocolHandler> findHandlers() {
    return servletContext.getAttribute(Globals.RESOURCES_ATTR) instanceof WebResourceRoot root
        ? Stream.of(Container.getService(root.getContext()).findConnectors())
            .map(Connector::getProtocolHandler)
            .toList()
        : List.of();
  }

  @Override
  public void stop() {}

  @Override
  public boolean isRunning() {
    return isInstalled;
  }

  @Override
  public void destroy() {
    wrappedPools.forEach(ExecutorService::shutdownNow);
  }

  private Executor wrapExecutor(Executor executor) {
    if (executor instanceof ThreadPoolExecutor pool) {
      wrappedPools.add(pool);
      return new TimedPool(pool, ServerQueueTimer.wrapExecutor(pool, pool.getMaximumPoolSize()));
    }
    return ServerQueueTimer.wrapExecutor(executor);
  }

  /** Tomcat reads its thread metrics through this interface. */
  record TimedPool(ThreadPoolExecutor pool, Executor timedExecutor) implements ResizableExecutor {
    @Override
    public void execute(Runnable task) {
      timedExecutor.execute(task);
    }

    @Override
    public int getPoolSize() {
      return pool.getPoolSize();
    }

    @Override
    public int getMaxThreads() {
      return pool.getMaximumPoolSize();
    }

    @Override
    public int getActiveCount() {
      return pool.getActiveCount();
    }

    @Override
    public boolean resizePool(int corePoolSize, int maximumPoolSize) {
      return false;
    }

    @Override
    public boolean resizeQueue(int capacity) {
      return false;
    }
  }
}

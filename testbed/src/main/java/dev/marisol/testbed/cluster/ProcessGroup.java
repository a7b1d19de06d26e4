package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.testbed.load.TlsProperties;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.run.PinnedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;

/**
 * The child processes of one cluster and the threads that serve them. No child outlives the group
 * or this JVM: {@link #close} and a shutdown hook kill them, and after a SIGKILL of this JVM the
 * {@link HostMonitorMain monitor} does.
 */
public final class ProcessGroup implements AutoCloseable {
  private static final long THREAD_EXIT_TIMEOUT_SECONDS = 10;

  /** Work that may block. */
  @FunctionalInterface
  public interface BlockingTask {
    void run() throws IOException, InterruptedException;
  }

  private final PinnedDirectory directory;
  private final Path logDirectory;
  private final NettyEventLoop loop;
  private final RunRecorder recorder;
  private final ChildProcess monitor;
  private final ExecutorService workers = Executors.newCachedThreadPool();
  private final ScheduledExecutorService limiterTimer =
      Executors.newSingleThreadScheduledExecutor();
  private final List<Process> processes = new ArrayList<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final Thread shutdownHook = new Thread(this::killProcesses, "kill-children");
  private volatile boolean isClosing;

  /**
   * Creates a group that writes logs under {@code path} and events to {@code eventSink}.
   *
   * @param addressFiles the files in {@code path} that the monitor deletes if this JVM is killed
   */
  public ProcessGroup(Path path, List<String> addressFiles, Consumer<Event> eventSink)
      throws IOException {
    logDirectory = Files.createDirectories(path.resolve("logs"));
    directory = new PinnedDirectory(path);
    monitor = spawnProcess("host-monitor", HostMonitorMain.buildCommand(path, addressFiles));
    loop = NettyEventLoop.start("runner", PollSchedule.IMMEDIATE);
    loop.execute(
        () -> Thread.currentThread().setUncaughtExceptionHandler((thread, cause) -> fail(cause)));
    recorder = new RunRecorder(loop, eventSink);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    monitor.readEvents(HostMonitorMain.Stall::parse, this::recordStall, () -> {});
  }

  /**
   * Registers {@code hook} instead of the group's own shutdown hook, which would kill the children
   * while it runs. It must call {@link #killProcesses}, and the caller must remove it.
   */
  public void replaceShutdownHook(Thread hook) {
    Runtime.getRuntime().addShutdownHook(hook);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  public NettyEventLoop getLoop() {
    return loop;
  }

  public PinnedDirectory getDirectory() {
    return directory;
  }

  public Path resolveLogFile(String name) {
    return logDirectory.resolve(name + ".log");
  }

  public RunRecorder getRecorder() {
    return recorder;
  }

  /**
   * Starts {@code operation} on the event loop and waits for it. Called from another thread.
   *
   * @throws IOException if the operation, the loop or a worker fails first
   */
  public <T> T runOnLoop(Supplier<CompletableFuture<T>> operation)
      throws IOException, InterruptedException {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, loop::execute);
    try {
      CompletableFuture.anyOf(failure, result).get();
      return result.get();
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Runs {@code task} on a worker thread, and then {@code onDone} on the event loop. */
  public void runBlocking(BlockingTask task, Runnable onDone) {
    getWorkers()
        .execute(
            () -> {
              try {
                task.run();
                loop.execute(onDone);
              } catch (IOException | InterruptedException | RuntimeException exception) {
                fail(exception);
              }
            });
  }

  /** Ends the wait of every current and later {@link #runOnLoop} with {@code cause}. */
  public void fail(Throwable cause) {
    // While the JVM shuts down, failures are only consequences of that.
    if (!isClosing) {
      failure.completeExceptionally(cause);
    }
  }

  /** Records an unplanned end. Before the measured period, it fails the run instead. */
  public void reportDeath(String name, String reason) {
    if (!recorder.isRecording()) {
      fail(new IOException(name + " ended during start-up: " + reason));
    } else if (!isClosing) {
      recorder.recordEvent(timeNanos -> new Event.ProcessDied(timeNanos, name, reason));
    }
  }

  synchronized int countRunningProcesses() {
    return (int) processes.stream().filter(Process::isAlive).count();
  }

  /** Returns the user plus system time of the running children. */
  synchronized long sumCpuNanos() {
    return processes.stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  /** Starts a child whose standard error is appended to {@code logs/NAME.log}. */
  ChildProcess startProcess(String name, List<String> command) {
    try {
      ChildProcess child = spawnProcess(name, command);
      monitor.writeLine(Long.toString(child.getPid()));
      return child;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot start " + name, exception);
    }
  }

  ScheduledExecutorService getLimiterTimer() {
    return limiterTimer;
  }

  Executor getWorkers() {
    return workers;
  }

  @Override
  public void close() throws IOException, InterruptedException {
    killProcesses();
    loop.close();
    limiterTimer.shutdownNow();
    workers.shutdownNow();
    var unused = workers.awaitTermination(THREAD_EXIT_TIMEOUT_SECONDS, SECONDS);
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    directory.close();
  }

  private synchronized ChildProcess spawnProcess(String name, List<String> command)
      throws IOException {
    if (isClosing) {
      throw new IOException("the cluster is stopping");
    }
    directory.requireAtPath();
    FileUtils.forceMkdir(logDirectory.toFile());
    Path logFile = resolveLogFile(name);
    ProcessBuilder builder = new ProcessBuilder(command);
    TlsProperties.exportProperties(builder.environment());
    Process process = builder.redirectError(Redirect.appendTo(logFile.toFile())).start();
    processes.add(process);
    return new ChildProcess(this, name, process, logFile);
  }

  /** Kills every child and waits for it. No child starts afterwards. Thread-safe. */
  public synchronized void killProcesses() {
    isClosing = true;
    processes.forEach(process -> process.toHandle().destroyForcibly());
    processes.forEach(process -> process.onExit().join());
  }

  private void recordStall(HostMonitorMain.Stall stall) {
    recorder.recordEventAt(
        stall.startNanos(), timeNanos -> new Event.HostStall(timeNanos, stall.durationNanos()));
  }
}

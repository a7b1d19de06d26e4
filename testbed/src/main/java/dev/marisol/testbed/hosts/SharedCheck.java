package dev.marisol.testbed.hosts;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.hosts.ShareKey.Kind;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.OutputDirectory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;

/**
 * Checks the runs of several hosts without moving their rider histories. One host, the reporter,
 * collects the event logs. Each generator host fetches all of those, analyses its own histories and
 * returns their summaries. Every host has one of these, and answers whichever host reports.
 */
public final class SharedCheck implements AutoCloseable {
  /** A run whose event logs this host has, and whose histories are being analysed. */
  public interface CollectedRun {
    RunResult finishCheck() throws IOException;
  }

  private static final String LOG_DIRECTORY_NAME = "collected-events";

  private final HostSession session;
  private final HostList hosts;
  private final List<Path> runDirectories;
  private final Consumer<String> warnings;
  private final ExecutorService workers = Executors.newCachedThreadPool();
  private final Map<ShareKey, CompletableFuture<byte[]>> sharesByKey = new ConcurrentHashMap<>();

  /** The runs whose files this host has closed. */
  private volatile int recordedRunCount;

  /**
   * Creates the check of the runs of {@code session}.
   *
   * @param runDirectories this host's directory of each run
   * @param warnings receives a sentence for each share that cannot be fetched
   */
  public SharedCheck(HostSession session, List<Path> runDirectories, Consumer<String> warnings) {
    this.session = session;
    this.runDirectories = runDirectories;
    this.warnings = warnings;
    hosts = session.getHosts();
    session.updateProtocol(protocol -> protocol.getExchange().offerShares(this::getShare));
  }

  /** Lets other hosts fetch this host's shares of the runs up to {@code runIndex}. */
  public void offerRun(int runIndex) {
    sharesByKey.keySet().removeIf(key -> key.runIndex() < runIndex);
    recordedRunCount = runIndex + 1;
  }

  /**
   * Checks the run at {@code runIndex} with every host that is not lost, and keeps the event logs
   * in a subdirectory of this host's share. Returns empty if this host has no record of the run.
   */
  public Optional<RunResult> checkRun(int runIndex) throws IOException {
    Optional<CollectedRun> collected = collectLogs(runIndex);
    return collected.isEmpty() ? Optional.empty() : Optional.of(collected.get().finishCheck());
  }

  /** The first part of {@link #checkRun}. The rest needs only the generator hosts. */
  public Optional<CollectedRun> collectLogs(int runIndex) throws IOException {
    Optional<EventLog> ownLog = listLogs(runIndex).stream().reduce((earlier, later) -> later);
    if (ownLog.isEmpty()) {
      return Optional.empty();
    }
    ShareKey key =
        new ShareKey(Kind.OWN_LOGS, runIndex, ownLog.get().runId(), hosts.localIndex(), 0);
    Map<Integer, byte[]> logsByHost =
        awaitShares(
            fetchShares(
                IntStream.range(0, hosts.names().size())
                    .filter(host -> host != hosts.localIndex())
                    .boxed()
                    .toList(),
                key));
    // The checker accepts a missing log only if another records the loss of its host.
    List<Event.HostLost> losses =
        session.listLateLosses().stream()
            .filter(loss -> !logsByHost.containsKey(loss.host()))
            .toList();
    if (runIndex == recordedRunCount - 1 && !losses.isEmpty()) {
      ownLog.get().appendEvents(losses);
    }
    logsByHost.put(hosts.localIndex(), readLogs(key));
    sharesByKey.put(
        key.withKind(Kind.ALL_LOGS, 0),
        CompletableFuture.completedFuture(Bundles.joinParts(logsByHost)));
    List<Integer> generatorHosts =
        logsByHost.keySet().stream().filter(hosts::runsGenerators).toList();
    // The generator hosts analyse their histories while this one reads the logs.
    Map<Integer, CompletableFuture<byte[]>> firstDownloads =
        fetchShares(generatorHosts, key.withKind(Kind.SUMMARIES, 0));
    return Optional.of(
        () ->
            RunChecker.checkRun(
                writeLogs(runIndex, logsByHost),
                fromNanos -> {
                  Map<Integer, byte[]> summaries = new HashMap<>();
                  Map<Integer, CompletableFuture<byte[]>> downloads =
                      fromNanos == 0
                          ? firstDownloads
                          : fetchShares(generatorHosts, key.withKind(Kind.SUMMARIES, fromNanos));
                  for (byte[] share : awaitShares(downloads).values()) {
                    Bundles.splitParts(Bundles.decompress(share)).forEach(summaries::putIfAbsent);
                  }
                  return summaries;
                }));
  }

  /** Runs {@code reporter} on another thread, and offers its exit status to all hosts. */
  public void reportInBackground(int runIndex, IntSupplier reporter) {
    sharesByKey.put(
        createStatusKey(runIndex, hosts.localIndex()),
        CompletableFuture.supplyAsync(() -> new byte[] {(byte) reporter.getAsInt()}, workers));
  }

  /**
   * Completes with the exit status of {@link #reportInBackground} on the host {@code reporter}, or
   * with {@link ExitStatus#INVALID} if that fails or is lost.
   */
  public CompletableFuture<Integer> fetchExitStatus(int runIndex, int reporter) {
    return fetchShare(reporter, createStatusKey(runIndex, reporter))
        .thenApply(bytes -> Objects.checkIndex(bytes[0], ExitStatus.INVALID + 1))
        .exceptionally(failure -> ExitStatus.INVALID);
  }

  private static ShareKey createStatusKey(int runIndex, int reporter) {
    return new ShareKey(Kind.EXIT_STATUS, runIndex, 0, reporter, 0);
  }

  private Map<Integer, CompletableFuture<byte[]>> fetchShares(
      Collection<Integer> sources, ShareKey key) {
    Map<Integer, CompletableFuture<byte[]>> downloads = new TreeMap<>();
    sources.forEach(host -> downloads.put(host, fetchShare(host, key)));
    return downloads;
  }

  /** Leaves out the hosts that are lost or fail. The checker decides whether it needed them. */
  private Map<Integer, byte[]> awaitShares(Map<Integer, CompletableFuture<byte[]>> downloads)
      throws InterruptedIOException {
    Map<Integer, byte[]> sharesByHost = new TreeMap<>();
    for (var download : downloads.entrySet()) {
      try {
        sharesByHost.put(download.getKey(), download.getValue().get());
      } catch (ExecutionException failure) {
        warnings.accept(
            "Without the record of %s: %s."
                .formatted(
                    hosts.describeHost(download.getKey()),
                    ExceptionUtils.getRootCause(failure).getMessage()));
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the hosts' records were fetched");
      }
    }
    return sharesByHost;
  }

  private CompletableFuture<byte[]> fetchShare(int host, ShareKey key) {
    return host == hosts.localIndex()
        ? getShare(key)
        : session.callProtocol(protocol -> protocol.getExchange().fetchShare(host, key));
  }

  /** Does not block. The result for a run that is still recorded never completes. */
  private CompletableFuture<byte[]> getShare(ShareKey key) {
    return key.runIndex() >= recordedRunCount
        ? new CompletableFuture<>()
        : sharesByKey.computeIfAbsent(
            key,
            unused ->
                CompletableFuture.supplyAsync(
                    Failable.asSupplier(() -> createShare(key)), workers));
  }

  private byte[] createShare(ShareKey key) throws IOException {
    return switch (key.kind()) {
      case OWN_LOGS -> readLogs(key);
      case ALL_LOGS, EXIT_STATUS ->
          throw new IOException("this host has not collected the event logs");
      case GATHERED -> throw new IOException("this host has ended the run");
      case SUMMARIES -> summarizeHistories(key);
    };
  }

  /** A host that rejoined has several logs, and its directory may be that of an earlier command. */
  private byte[] readLogs(ShareKey key) throws IOException {
    Map<Integer, byte[]> logs = new HashMap<>();
    for (EventLog log : listLogs(key.runIndex())) {
      if (log.runId() == key.runId()) {
        logs.put(logs.size(), Files.readAllBytes(log.file()));
      }
    }
    return Bundles.compress(Bundles.joinParts(logs));
  }

  private byte[] summarizeHistories(ShareKey key) throws IOException {
    byte[] allLogs = fetchShare(key.reporter(), key.withKind(Kind.ALL_LOGS, 0)).join();
    Path logDirectory = writeLogs(key.runIndex(), Bundles.splitParts(allLogs));
    try {
      return Bundles.compress(
          Bundles.joinParts(
              RunChecker.openShare(logDirectory, runDirectories.get(key.runIndex()))
                  .getSummaries(key.shedLatencyFromNanos())));
    } finally {
      PathUtils.deleteDirectory(logDirectory);
    }
  }

  /** Returns a new directory with the logs. This host chooses every name in it. */
  private Path writeLogs(int runIndex, Map<Integer, byte[]> logsByHost) throws IOException {
    Path directory = OutputDirectory.createUnique(runDirectories.get(runIndex), LOG_DIRECTORY_NAME);
    for (var share : logsByHost.entrySet()) {
      for (var log : Bundles.splitParts(Bundles.decompress(share.getValue())).entrySet()) {
        Files.write(
            directory.resolve("events-" + share.getKey() + "." + log.getKey() + ".jsonl"),
            log.getValue());
      }
    }
    return directory;
  }

  private List<EventLog> listLogs(int runIndex) throws IOException {
    Path directory = runDirectories.get(runIndex);
    return Files.isDirectory(directory) ? EventLog.findLogs(directory) : List.of();
  }

  @Override
  public void close() {
    workers.shutdownNow();
  }
}

package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.node.http.RiderHttp1Client;
import dev.marisol.node.http.RiderHttpClient;
import dev.marisol.node.http.RoundRobinCaller;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.PollSchedules;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A load generator process, controlled by {@link GeneratorProtocol} lines. Its event loops do no
 * file or pipe I/O. It ends when its standard input does, or with status 1 on any uncaught error.
 */
public final class GeneratorMain {
  /** Bounds the error of the live request rate, which is a difference of two reports, to 2%. */
  private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final OutputStream events =
      new BackgroundOutputStream(new FileOutputStream(FileDescriptor.out), "events");
  private final List<RiderLoop> loops = new ArrayList<>();
  private volatile boolean isWarmingUp;

  /** An event loop with its own connections and its share of the requests. */
  private static final class RiderLoop {
    final NettyEventLoop loop;
    final LoadGenerator generator;
    final LiveRiders liveRiders;

    /** Null for the chain. */
    final @Nullable ServiceMonitor monitor;

    volatile Map<String, Long> failureCounts = Map.of();
    volatile LoadCounts counts = LoadCounts.NONE;
    volatile long skippedCount;

    RiderLoop(
        NettyEventLoop loop,
        LoadGenerator generator,
        @Nullable ServiceMonitor monitor,
        LiveRiders liveRiders) {
      this.liveRiders = liveRiders;
      this.monitor = monitor;
      this.loop = loop;
      this.generator = generator;
    }

    void publishCounts() {
      counts = generator.getCounts();
      skippedCount = generator.getSkippedCount();
      failureCounts = monitor == null ? Map.of() : monitor.getFailureCounts();
    }
  }

  private GeneratorMain(GeneratorLaunch launch) throws IOException {
    Scenario stated = ScenarioDocument.parse(launch.scenarioYaml(), "scenarioYaml").resolve();
    Map<Tier, Integer> liveSlotCounts = launch.liveSlotCounts();
    Scenario scenario =
        liveSlotCounts == null
            ? stated
            : stated.withSpares(tier -> liveSlotCounts.getOrDefault(tier, 0));
    Path historyFile =
        RiderHistoryFormat.resolveFile(
            Path.of(launch.runDirectory()), launch.partition().generatorIndex());
    RiderHistoryWriter history =
        new RiderHistoryWriter(
            liveSlotCounts == null
                ? new BackgroundOutputStream(Files.newOutputStream(historyFile), "history")
                : OutputStream.nullOutputStream());
    int loopCount = launch.partition().countLoops(scenario, launch.controls());
    PollSchedules schedules = PollSchedules.readEnvironment();
    PollSchedule schedule =
        launch.isBusyPolling()
            ? schedules.getBusyPollingGeneratorSchedule()
            : schedules.getGeneratorSchedule();
    for (int index = 0; index < loopCount; index++) {
      NettyEventLoop loop = NettyEventLoop.start("riders", schedule);
      if (launch.isBusyPolling()) {
        loop.execute(loop::enableBusyPolling);
      }
      ServiceMonitor monitor =
          scenario.service() == null
              ? null
              : new ServiceMonitor(
                  loop,
                  scenario,
                  Path.of(launch.runDirectory()),
                  launch.partition().generatorIndex() + "-" + index);
      LoadGenerator generator =
          new LoadGenerator(
              loop,
              monitor == null
                  ? createClients(loop, launch, scenario)
                  : StepCaller.wrapClients(loop, monitor.getClients()),
              scenario,
              launch.controls(),
              launch.partition(),
              new LoopShare(index, loopCount),
              history);
      loops.add(
          new RiderLoop(
              loop, generator, monitor, new LiveRiders(loop, generator, this::sendEvent)));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          LoggerFactory.getLogger(GeneratorMain.class).error("{} failed", thread.getName(), error);
          Runtime.getRuntime().halt(1);
        });
    TlsProperties.importProperties();
    AddressBalancer.disableJvmCache();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    String launchLine = input.readLine();
    if (launchLine != null) {
      new GeneratorMain(GeneratorProtocol.LAUNCH.decode(launchLine)).serveCommands(input);
    }
    Runtime.getRuntime().halt(0);
  }

  private List<Caller> createClients(
      NettyEventLoop loop, GeneratorLaunch launch, Scenario scenario) {
    return launch.gateways().stream()
        .map(
            gateway ->
                createClient(loop, gateway.resolveTierAddress(), scenario, launch.shadowTrains()))
        .toList();
  }

  private Caller createClient(
      NettyEventLoop loop,
      InetSocketAddress gateway,
      Scenario scenario,
      ShadowTrains shadowTrains) {
    if (scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1) {
      return new RiderHttp1Client(
          loop, gateway, scenario.inventory(), shadowTrains, () -> isWarmingUp);
    }
    List<RiderHttpClient> clients =
        Stream.generate(
                () -> new RiderHttpClient(loop, gateway, scenario.inventory(), shadowTrains))
            .limit(scenario.gateway().eventLoopCount())
            .toList();
    clients.forEach(client -> loop.execute(client::connectIfIdle));
    return RoundRobinCaller.combineConnections(clients, loop::getRoundIndex);
  }

  private void serveCommands(BufferedReader input) throws IOException {
    sendEvent(new GeneratorEvent.Ready());
    loops.forEach(riders -> riders.loop.execute(() -> reportProgress(riders)));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      GeneratorCommand command = GeneratorProtocol.COMMANDS.decode(line);
      if (command instanceof GeneratorCommand.SetMembership change) {
        loops.forEach(
            riders ->
                riders.loop.execute(() -> riders.generator.setMembership(change.membership())));
        continue;
      }
      isWarmingUp = command instanceof GeneratorCommand.WarmUp;
      AtomicInteger pendingCount = new AtomicInteger(loops.size());
      for (RiderLoop riders : loops) {
        Runnable confirm =
            () -> {
              riders.publishCounts();
              if (pendingCount.decrementAndGet() == 0) {
                if (command instanceof GeneratorCommand.ReadBack) {
                  riders.generator.closeHistory(sumCounts().requestCount());
                }
                sendProgress();
                sendEvent(new GeneratorEvent.Confirmed());
              }
            };
        riders.loop.execute(() -> runCommand(riders, command, confirm));
      }
    }
  }

  private void runCommand(RiderLoop riders, GeneratorCommand command, Runnable confirm) {
    LoadGenerator generator = riders.generator;
    if (command instanceof GeneratorCommand.WarmUp warmUp) {
      generator.warmUp(warmUp.load(), confirm);
    } else if (command instanceof GeneratorCommand.Measure measure) {
      Optional.ofNullable(riders.monitor).ifPresent(ServiceMonitor::clearFailureCounts);
      generator.startMeasuring(measure.originNanos());
      confirm.run();
    } else if (command instanceof GeneratorCommand.SetRate change) {
      riders.liveRiders.setRate(change);
      confirm.run();
    } else if (command instanceof GeneratorCommand.EndMeasurementAt end) {
      generator.endMeasurementAt(end.endNanos(), confirm);
    } else if (command instanceof GeneratorCommand.StopAt stop) {
      generator.stopAt(stop.endNanos(), confirm);
    } else {
      Optional.ofNullable(riders.monitor).ifPresent(ServiceMonitor::close);
      generator.readBookings(confirm);
    }
  }

  private void reportProgress(RiderLoop riders) {
    riders.publishCounts();
    if (riders == loops.get(0)) {
      sendProgress();
    }
    riders.loop.schedule(PROGRESS_INTERVAL_NANOS, () -> reportProgress(riders));
  }

  /** Synchronized, so that no loop sends older totals after those of another. */
  private synchronized void sendProgress() {
    long skippedCount = loops.stream().mapToLong(riders -> riders.skippedCount).sum();
    sendEvent(new GeneratorEvent.Progress(sumCounts(), sumFailureCounts(), skippedCount));
  }

  private Map<String, Long> sumFailureCounts() {
    return loops.stream()
        .flatMap(riders -> riders.failureCounts.entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  private LoadCounts sumCounts() {
    return loops.stream().map(riders -> riders.counts).reduce(LoadCounts::add).orElseThrow();
  }

  private void sendEvent(GeneratorEvent event) {
    try {
      events.write((GeneratorProtocol.EVENTS.encode(event) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to the runner", e);
    }
  }
}

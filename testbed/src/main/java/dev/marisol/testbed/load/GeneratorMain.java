package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.node.http.RiderHttp1Client;
import dev.marisol.node.http.RiderHttpClient;
import dev.marisol.node.process.PollSchedules;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A load generator process, controlled by {@link GeneratorProtocol} lines. Its event loop does no
 * file or pipe I/O. It ends when its standard input does, or with status 1 on any uncaught error.
 */
public final class GeneratorMain {
  /** Bounds the error of the live request rate, which is a difference of two reports, to 2%. */
  private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final NettyEventLoop loop =
      NettyEventLoop.start("riders", PollSchedules.readEnvironment().getGeneratorSchedule());
  private final OutputStream events =
      new BackgroundOutputStream(new FileOutputStream(FileDescriptor.out), "events");
  private final LoadGenerator generator;
  private final @Nullable ServiceMonitor monitor;
  private boolean isWarmingUp;

  private GeneratorMain(GeneratorLaunch launch) throws IOException {
    Scenario scenario = ScenarioDocument.parse(launch.scenarioYaml(), "scenarioYaml").resolve();
    ServiceSpec service = scenario.service();
    List<Caller> gateways;
    if (service == null) {
      monitor = null;
      gateways =
          launch.gateways().stream()
              .map(gateway -> createClient(gateway.resolveTierAddress(), scenario))
              .toList();
    } else {
      String name = Integer.toString(launch.partition().generatorIndex());
      monitor = new ServiceMonitor(loop, scenario, Path.of(launch.runDirectory()), name);
      gateways = monitor.getClients();
    }
    Path historyFile =
        RiderHistoryFormat.resolveFile(
            Path.of(launch.runDirectory()), launch.partition().generatorIndex());
    RiderHistoryWriter history =
        new RiderHistoryWriter(
            new BackgroundOutputStream(Files.newOutputStream(historyFile), "history"));
    generator =
        new LoadGenerator(loop, gateways, scenario, launch.controls(), launch.partition(), history);
  }

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          LoggerFactory.getLogger(GeneratorMain.class).error("{} failed", thread.getName(), error);
          Runtime.getRuntime().halt(1);
        });
    TlsProperties.importProperties();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    String launchLine = input.readLine();
    if (launchLine != null) {
      new GeneratorMain(GeneratorProtocol.LAUNCH.decode(launchLine)).serveCommands(input);
    }
    Runtime.getRuntime().halt(0);
  }

  private Caller createClient(InetSocketAddress gateway, Scenario scenario) {
    if (scenario.rider().protocol() == Scenario.Rider.Protocol.HTTP1) {
      return new RiderHttp1Client(loop, gateway, scenario.inventory(), () -> isWarmingUp);
    }
    var client = new RiderHttpClient(loop, gateway, scenario.inventory());
    loop.execute(client::connectIfIdle);
    return client;
  }

  private void serveCommands(BufferedReader input) throws IOException {
    sendEvent(new GeneratorEvent.Ready());
    loop.execute(this::reportProgress);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      GeneratorCommand command = GeneratorProtocol.COMMANDS.decode(line);
      loop.execute(() -> runCommand(command, () -> sendEvent(new GeneratorEvent.Confirmed())));
    }
  }

  private void runCommand(GeneratorCommand command, Runnable confirm) {
    isWarmingUp = command instanceof GeneratorCommand.WarmUp;
    if (command instanceof GeneratorCommand.WarmUp warmUp) {
      generator.warmUp(warmUp.rateFactor(), warmUp.durationNanos(), confirm);
    } else if (command instanceof GeneratorCommand.Measure measure) {
      Optional.ofNullable(monitor).ifPresent(ServiceMonitor::clearFailureCounts);
      generator.startMeasuring(measure.originNanos());
      confirm.run();
    } else if (command instanceof GeneratorCommand.StopAt stop) {
      generator.stopAt(stop.endNanos(), confirm);
    } else {
      Optional.ofNullable(monitor).ifPresent(ServiceMonitor::close);
      generator.readBack(confirm);
    }
  }

  private void reportProgress() {
    sendEvent(
        new GeneratorEvent.Progress(
            generator.getCounts(), monitor == null ? Map.of() : monitor.getFailureCounts()));
    loop.schedule(PROGRESS_INTERVAL_NANOS, this::reportProgress);
  }

  private void sendEvent(GeneratorEvent event) {
    try {
      events.write((GeneratorProtocol.EVENTS.encode(event) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to the runner", e);
    }
  }
}

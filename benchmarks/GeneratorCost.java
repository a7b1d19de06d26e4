import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.VirtualMachine;
import dev.marisol.node.http.HttpHandler;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.http.Response;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.PollSchedules;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.load.GeneratorCommand;
import dev.marisol.testbed.load.GeneratorEvent;
import dev.marisol.testbed.load.GeneratorLaunch;
import dev.marisol.testbed.load.GeneratorMain;
import dev.marisol.testbed.load.GeneratorProtocol;
import dev.marisol.testbed.load.KeyPartition;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/**
 * Measures one load generator process of the build on the class path, for generator-cost. Its
 * gateways are the project's HTTP server with a handler that answers each read at once, or never.
 *
 * <p>Usage: {@code GeneratorCost DIRECTORY answered|silent CONTROLS RATE GENERATOR_COUNT PROTOCOL
 * [RIDER_COUNT]}
 */
public final class GeneratorCost {
  private static final long SECOND = 1_000_000_000;
  private static final int MEASURED_SECONDS = 8;
  private static final Pattern READ_PATH = Pattern.compile("/v1/trains/(\\d+)/days/(\\d+)/.*");
  private static final ShadowTrains SHADOW_TRAINS = ShadowTrains.deriveFrom("token");
  private static final Map<AsciiString, CharSequence> HEADERS =
      Map.of(
          AsciiString.of("content-type"), "application/json",
          AsciiString.of("cache-control"), "no-store");

  private final Semaphore confirmations = new Semaphore(0);
  private volatile LoadCounts counts = LoadCounts.NONE;
  private volatile boolean isSilent;

  /** The totals of the generator at one time. */
  private record Sample(LoadCounts counts, long cpuNanos, long allocatedBytes, long ioCallCount) {}

  public static void main(String[] arguments) throws Exception {
    new GeneratorCost().measureGenerator(arguments);
    System.exit(0);
  }

  private void measureGenerator(String[] arguments) throws Exception {
    ControlSet controls = ControlSet.parse(arguments[2]);
    int rate = Integer.parseInt(arguments[3]);
    KeyPartition partition = new KeyPartition(0, Integer.parseInt(arguments[4]));
    String yaml =
        "workload: {rate: %d, booking_share: 0}\nrider: {protocol: %s}\n"
                .formatted(rate * partition.generatorCount(), arguments[5])
            + (arguments.length > 6 ? formatJourneys(Double.parseDouble(arguments[6]), rate) : "");
    Scenario scenario = ScenarioDocument.parse(yaml, "benchmark").resolve();
    int loopCount = partition.countLoops(scenario, controls);
    Process process =
        new ProcessBuilder(JvmCommand.buildGeneratorCommand(GeneratorMain.class, loopCount))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    new Thread(() -> process.inputReader(UTF_8).lines().forEach(this::handleEvent)).start();
    PrintWriter input = new PrintWriter(process.outputWriter(UTF_8), true);
    input.println(
        GeneratorProtocol.LAUNCH.encode(
            new GeneratorLaunch(
                yaml, controls, partition, startGateways(scenario), SHADOW_TRAINS, arguments[0])));
    confirmations.acquire();
    ThreadMXBean threads = connectToThreads(process);
    for (double rateFactor : List.of(0.1, 0.5, 1.0)) {
      runCommand(input, new GeneratorCommand.WarmUp(new WarmUpLoad(rateFactor, 2 * SECOND)));
    }
    isSilent = arguments[1].equals("silent");
    long originNanos = System.nanoTime();
    runCommand(input, new GeneratorCommand.Measure(originNanos));
    // Four attempts of 1 s each must have begun before the load is steady.
    TimeUnit.SECONDS.sleep(5);
    Sample start = readSample(process, threads);
    TimeUnit.SECONDS.sleep(MEASURED_SECONDS);
    Sample end = readSample(process, threads);
    double requestCount = end.counts().requestCount() - start.counts().requestCount();
    System.out.printf(
        "%d loops, %.0f requests/s, %.1f%% answered; per request: %.2f us CPU, %.0f bytes"
            + " allocated, %.3f reads and writes; %d MiB resident%n",
        loopCount,
        requestCount / MEASURED_SECONDS,
        100 * (end.counts().answeredCount() - start.counts().answeredCount()) / requestCount,
        (end.cpuNanos() - start.cpuNanos()) / 1e3 / requestCount,
        (end.allocatedBytes() - start.allocatedBytes()) / requestCount,
        (end.ioCallCount() - start.ioCallCount()) / requestCount,
        sumFields(process, "status", "VmRSS:") >> 10);
    input.close();
    process.waitFor();
  }

  /** Returns journeys of four reads, of which one generator has {@code riderCount} in progress. */
  private static String formatJourneys(double riderCount, int rate) {
    long thinkMillis = Math.round(1000 * riderCount / (0.75 * rate));
    return """
        populations: [{name: people, share: 1, journey: browse}]
        journeys: {browse: [{request: availability, repeat: 4, think_time: {min: %dms, max: %dms}}]}
        """
        .formatted(thinkMillis / 2, thinkMillis * 3 / 2);
  }

  private void handleEvent(String line) {
    if (GeneratorProtocol.EVENTS.decode(line) instanceof GeneratorEvent.Progress progress) {
      counts = progress.counts();
    } else {
      confirmations.release();
    }
  }

  private void runCommand(PrintWriter input, GeneratorCommand command) throws Exception {
    input.println(GeneratorProtocol.COMMANDS.encode(command));
    confirmations.acquire();
  }

  private List<NodeAddress> startGateways(Scenario scenario) {
    Inventory inventory = scenario.inventory();
    Response[] responses = new Response[2 * inventory.countKeys()];
    Arrays.setAll(responses, key -> createResponse(inventory, key));
    HttpHandler handler =
        (request, startNanos, responder) -> {
          if (!isSilent) {
            var path = READ_PATH.matcher(request.target());
            responder.accept(
                path.matches()
                    ? responses[findKey(inventory, path.group(1), path.group(2))]
                    : createResponse("{\"advertised_capacity\":1}"));
          }
        };
    var loop = NettyEventLoop.start("gateways", PollSchedules.DEFAULT.getSchedule(Tier.GATEWAY));
    List<NodeAddress> addresses = new ArrayList<>();
    for (int index = 0; index < scenario.topology().gateways(); index++) {
      InetSocketAddress address =
          new HttpServer(loop, new NetworkFaults(loop), handler)
              .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .join();
      addresses.add(new NodeAddress(address.getHostString(), 0, address.getPort(), 0));
    }
    return addresses;
  }

  private static int findKey(Inventory inventory, String train, String day) {
    long number = Long.parseLong(train);
    long index =
        number < inventory.trains()
            ? number
            : number - SHADOW_TRAINS.firstNumber() + inventory.trains();
    return inventory.getKey((int) index, Integer.parseInt(day));
  }

  /** One seat of each key is sold, so that the history has a bitmap to compare. */
  private static Response createResponse(Inventory inventory, int key) {
    return createResponse(
        "{\"train\":%d,\"day\":%d,\"seats\":%d,\"available\":%d,\"sold\":\"01%s\",\"age_ms\":12}"
            .formatted(
                inventory.getTrain(key),
                inventory.getDay(key),
                inventory.seats(),
                inventory.seats() - 1,
                "00".repeat((inventory.seats() - 1) / Byte.SIZE)));
  }

  private static Response createResponse(String body) {
    return new Response(HttpResponseStatus.OK, HEADERS, body.getBytes(UTF_8));
  }

  private static ThreadMXBean connectToThreads(Process process) throws Exception {
    String url = VirtualMachine.attach(Long.toString(process.pid())).startLocalManagementAgent();
    return ManagementFactory.newPlatformMXBeanProxy(
        JMXConnectorFactory.connect(new JMXServiceURL(url)).getMBeanServerConnection(),
        ManagementFactory.THREAD_MXBEAN_NAME,
        ThreadMXBean.class);
  }

  private Sample readSample(Process process, ThreadMXBean threads) throws Exception {
    long allocatedBytes =
        Arrays.stream(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
    return new Sample(
        counts,
        process.info().totalCpuDuration().orElseThrow().toNanos(),
        allocatedBytes,
        sumFields(process, "io", "sysc[rw]:"));
  }

  private static long sumFields(Process process, String fileName, String namePattern)
      throws Exception {
    return Pattern.compile(namePattern + "\\s+(\\d+)")
        .matcher(Files.readString(Path.of("/proc/" + process.pid(), fileName)))
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }
}

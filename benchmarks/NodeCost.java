import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.node.process.PollSchedules;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.CacheMessage;
import dev.marisol.services.protocol.ProtocolCodec;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.scenario.ScenarioDocument;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Measures one gateway and one booking node of the build on the class path, for node-cost. Each is
 * a process with the JVM options of a run. Reads start inside the gateway, so HTTP is left out.
 * The booking node stands for all eight, so that the gateway has as many connections as in a run.
 * This process is their cache and store. In a collapse its cache always misses, and its store never
 * answers a query.
 *
 * <p>Usage: {@code NodeCost DIRECTORY healthy|collapsed CONTROLS READS_PER_SECOND}
 */
public final class NodeCost {
  private static final long SECOND = 1_000_000_000;
  private static final long SEND_INTERVAL_NANOS = 1_000_000;
  private static final int HEALTHY_SECONDS = 5;
  private static final int SETTLING_SECONDS = 8;
  private static final int MEASURED_SECONDS = 6;

  private final String[] arguments;
  private final int rate;
  private final ChainSettings settings;
  private final SeatMap sold;
  private final SplittableRandom random = new SplittableRandom(1);
  private volatile boolean isCollapsed;
  private long sentCount;
  private long answerCount;
  private final Responder rider = reply -> answerCount += reply instanceof Availability ? 1 : 0;

  /** The totals of one node at one time. */
  private record Sample(
      long requestCount, long answerCount, long cpuNanos, long loopNanos, long pauseMillis, long allocatedBytes) {}

  private NodeCost(String[] arguments) {
    this.arguments = arguments;
    rate = Integer.parseInt(arguments[3]);
    // The pools have the default size for the 45,000 reads/s of one collapsed gateway.
    String yaml =
        """
        topology: {gateways: 1, booking_nodes: 8, cache_nodes: 1, store_shards: 1, replicas: 1}
        gateway: {max_concurrency: %d}
        booking: {max_concurrency: %d}
        """
            .formatted(131_072L * rate / 45_000, 1024L * rate / 45_000);
    settings =
        ScenarioDocument.parse(yaml, "benchmark")
            .resolve()
            .toChainSettings(ControlSet.parse(arguments[2]));
    sold = SeatMap.createEmpty(settings.inventory().seats());
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 4) {
      new NodeCost(arguments).measureNodes();
    } else {
      new NodeCost(arguments).runNode(Tier.valueOf(arguments[4]));
    }
    System.exit(0);
  }

  private void measureNodes() throws Exception {
    NettyEventLoop loop = startLoop(Tier.CACHE);
    for (Tier tier : List.of(Tier.CACHE, Tier.STORE)) {
      NettyTransport transport = createTransport(loop, settings.topology().getFirstIndex(tier));
      RpcServer server =
          new RpcServer(
              loop, (request, context, caller) -> answer(tier, request, loop, caller), () -> 0);
      loop.runAndWait(() -> server.listen(transport));
    }
    List<Process> nodes = List.of(startNode(Tier.BOOKING), startNode(Tier.GATEWAY));
    TimeUnit.SECONDS.sleep(HEALTHY_SECONDS);
    isCollapsed = arguments[1].equals("collapsed");
    TimeUnit.SECONDS.sleep(SETTLING_SECONDS);
    sendLine(nodes);
    TimeUnit.SECONDS.sleep(MEASURED_SECONDS);
    sendLine(nodes);
    for (Process node : nodes) {
      System.out.println(node.inputReader(UTF_8).readLine());
    }
    nodes.forEach(Process::destroy);
  }

  private void answer(Tier tier, Message request, NanoClock clock, Responder caller) {
    long nowNanos = clock.nanoTime();
    if (request instanceof CacheMessage.Get && isCollapsed) {
      var token = new CacheMessage.FillToken(0, nowNanos);
      caller.reply(new CacheMessage.Miss(token, null, true, 0, nowNanos - SECOND));
    } else if (request instanceof CacheMessage.Get || request instanceof ReadAvailability) {
      if (tier == Tier.CACHE || !isCollapsed) {
        caller.reply(new SeatSnapshot(sold, 0, 0, nowNanos, nowNanos + 30 * SECOND));
      }
    } else if (request instanceof StoreMessage.PollChanges) {
      caller.reply(new StoreMessage.Changes(0, List.of(), 0));
    } else if (request instanceof StoreMessage.ReadLeader) {
      caller.reply(new StoreMessage.LeaderStatus(0, 1, 0));
    } else {
      caller.reply(request);
    }
  }

  private Process startNode(Tier tier) throws Exception {
    double chainRate = (double) rate * settings.topology().countNodes(tier);
    List<String> command =
        new ArrayList<>(JvmCommand.buildNodeCommand(settings, tier, chainRate, 0, 2, false));
    command.remove(command.size() - 1);
    Arrays.stream(System.getenv().getOrDefault(tier + "_OPTIONS", "").split(" "))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.add(NodeCost.class.getName());
    command.addAll(List.of(arguments));
    command.add(tier.name());
    Process node =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    node.inputReader(UTF_8).readLine();
    return node;
  }

  private static void sendLine(List<Process> nodes) throws Exception {
    for (Process node : nodes) {
      node.getOutputStream().write('\n');
      node.getOutputStream().flush();
    }
  }

  /** Measures between two lines of standard input. */
  private void runNode(Tier tier) throws Exception {
    NettyEventLoop loop = startLoop(tier);
    loop.runAndWait(loop::enableClockCaching);
    int nodeIndex = settings.topology().getFirstIndex(tier);
    Environment environment = new Environment(loop, createTransport(loop, nodeIndex), random, null);
    RunningNode node =
        loop.callAndWait(() -> NodeAssembly.startNode(settings, nodeIndex, environment));
    for (int offset = 1; offset < settings.topology().countNodes(tier); offset++) {
      NettyTransport transport = createTransport(loop, nodeIndex + offset);
      loop.runAndWait(() -> new RpcServer(loop, node, () -> 0).listen(transport));
    }
    if (tier == Tier.GATEWAY) {
      loop.execute(() -> sendReads(loop, node, loop.nanoTime()));
    }
    System.out.println("started");
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    input.readLine();
    Sample start = loop.callAndWait(() -> readSample(node));
    input.readLine();
    Sample end = loop.callAndWait(() -> readSample(node));
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    long liveBytes = loop.callAndWait(NodeCost::measureLiveBytes);
    double count = (double) (end.requestCount() - start.requestCount());
    System.out.printf(
        "  %s: %.0f requests/s, %.0f answers/s; per request: %.0f ns CPU (loop %.0f, pauses %.0f),"
            + " %.0f bytes allocated; heap: %d MiB used, %d MiB live%n",
        tier.getName(),
        count / MEASURED_SECONDS,
        (double) (end.answerCount() - start.answerCount()) / MEASURED_SECONDS,
        (end.cpuNanos() - start.cpuNanos()) / count,
        (end.loopNanos() - start.loopNanos()) / count,
        1e6 * (end.pauseMillis() - start.pauseMillis()) / count,
        (end.allocatedBytes() - start.allocatedBytes()) / count,
        heapBytes >> 20,
        liveBytes >> 20);
    input.readLine();
  }

  /** The rate rises over the first seconds, while the request path is being compiled. */
  private void sendReads(NettyEventLoop loop, RunningNode gateway, long startNanos) {
    double seconds = (double) (loop.nanoTime() - startNanos) / SECOND;
    double rampSeconds = Math.min(seconds, HEALTHY_SECONDS - 1);
    double dueCount =
        rate * (seconds - rampSeconds + rampSeconds * rampSeconds / (2 * (HEALTHY_SECONDS - 1)));
    for (; sentCount < dueCount; sentCount++) {
      // The cube gives few keys most of the reads.
      double rank = random.nextDouble();
      gateway.handle(
          new ReadAvailability((int) (rank * rank * rank * 20_000)),
          new RequestContext(Deadline.of(loop, loop.nanoTime(), SECOND), Priority.NORMAL, false),
          rider);
    }
    loop.schedule(SEND_INTERVAL_NANOS, () -> sendReads(loop, gateway, startNanos));
  }

  private Sample readSample(RunningNode node) {
    long receivedCount =
        node.getMetrics().getValue(Metric.REQUESTS)
            + node.getMetrics().getValue(Metric.EXPIRED)
            + node.getMetrics().getValue(Metric.QUEUE_LENGTH);
    return new Sample(
        receivedCount,
        answerCount,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum(),
        ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes());
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static NettyEventLoop startLoop(Tier tier) {
    return NettyEventLoop.start(
        "requests", PollSchedules.DEFAULT.getSchedule(tier), NanoClock.SYSTEM);
  }

  private NettyTransport createTransport(NettyEventLoop loop, int nodeIndex) {
    var transportSettings =
        new NettyTransport.Settings(
            nodeIndex,
            settings.topology().countNodes(),
            getAddress(nodeIndex),
            this::getAddress,
            "token");
    return new NettyTransport(
        loop, new ProtocolCodec(), new NetworkFaults(loop), transportSettings);
  }

  private SocketAddress getAddress(int nodeIndex) {
    return new DomainSocketAddress(arguments[0] + "/node-" + nodeIndex);
  }
}

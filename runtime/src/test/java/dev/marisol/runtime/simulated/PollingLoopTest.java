package dev.marisol.runtime.simulated;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;

class PollingLoopTest {
  private static final long REQUEST_NANOS = MICROSECONDS.toNanos(50);
  private static final int REQUEST_RATE = 10_000;
  private static final PollSchedule SCHEDULE =
      new PollSchedule(MILLISECONDS.toNanos(2), List.of(0L));

  private record Numbered(int sequence) implements Message {}

  private final SimulatedWorld world = new SimulatedWorld(1, 2);
  private final SimulatedNode server = world.getNode(0);
  private final EventLoop serverLoop;
  private int sentCount;
  private int handledCount;
  private long inputAgeNanos;
  private long maxLagNanos;

  PollingLoopTest() {
    server.setCpuModel(new CpuModel(SCHEDULE, overhead -> MICROSECONDS.toNanos(1), 1));
    Environment environment = server.start();
    serverLoop = environment.loop();
    new RpcServer(
            serverLoop,
            (request, context, responder) -> {
              assertThat(request).isEqualTo(new Numbered(handledCount++));
              inputAgeNanos = context.deadline().getElapsedNanos();
              maxLagNanos = Math.max(maxLagNanos, serverLoop.getLagNanos());
              server.chargeCpu(REQUEST_NANOS);
            },
            () -> 0)
        .listen(environment.transport());
    Environment clientEnvironment = world.getNode(1).start();
    RpcClient client = new RpcClient(clientEnvironment, 0);
    client.connectIfIdle();
    world.runFor(MILLISECONDS.toNanos(10));
    sendRequests(clientEnvironment.loop(), client);
  }

  @Example
  void keepsUpBelowItsLimit() {
    server.setCpuLimit(0.6);
    world.runFor(SECONDS.toNanos(2));
    assertThat(sentCount - handledCount).isLessThan(50);
    assertThat(maxLagNanos).isLessThan(MILLISECONDS.toNanos(5));
    assertThat(serverLoop.getBusyNanos()).isCloseTo(SECONDS.toNanos(1), withinPercentage(2));
  }

  @Property(seed = "1", tries = 10)
  void usesItsLimitAndLagsAboveIt(@ForAll @DoubleRange(min = 0.01, max = 0.35) double cores) {
    server.setCpuLimit(cores);
    world.runFor(SECONDS.toNanos(1));
    long cpuNanos = server.getCpuNanos();
    long busyNanos = serverLoop.getBusyNanos();
    world.runFor(SECONDS.toNanos(10));
    assertThat((server.getCpuNanos() - cpuNanos) / 1e10).isCloseTo(cores, withinPercentage(2));
    assertThat(serverLoop.getBusyNanos() - busyNanos).isEqualTo(SECONDS.toNanos(10));
    assertThat(maxLagNanos).isGreaterThan(SECONDS.toNanos(1));
    assertThat(inputAgeNanos).isGreaterThan(SECONDS.toNanos(2));
  }

  @Example
  void catchesUpOnOneCoreOnceTheLimitEnds() {
    server.setCpuLimit(0.001);
    world.runFor(SECONDS.toNanos(1));
    server.setCpuLimit(Double.POSITIVE_INFINITY);
    world.runFor(MILLISECONDS.toNanos(500));
    assertThat(handledCount).isCloseTo(REQUEST_RATE, withinPercentage(2));
    world.runFor(MILLISECONDS.toNanos(600));
    assertThat(sentCount - handledCount).isLessThan(50);
  }

  @Example
  void reportsPauseAsLag() {
    world.runFor(SECONDS.toNanos(1));
    server.pause();
    int countAtPause = handledCount;
    world.runFor(MILLISECONDS.toNanos(300));
    assertThat(handledCount).isEqualTo(countAtPause);
    server.resume();
    world.runFor(MILLISECONDS.toNanos(10));
    assertThat(maxLagNanos).isCloseTo(MILLISECONDS.toNanos(300), withinPercentage(2));
  }

  private void sendRequests(EventLoop loop, RpcClient client) {
    client.send(new Numbered(sentCount++));
    loop.schedule(SECONDS.toNanos(1) / REQUEST_RATE, () -> sendRequests(loop, client));
  }
}

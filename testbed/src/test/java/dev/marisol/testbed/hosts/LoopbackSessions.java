package dev.marisol.testbed.hosts;

import dev.marisol.checker.events.Event;
import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.testbed.phase.RunRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.commons.lang3.function.FailableFunction;

/** The sessions of several hosts in one process, measuring their only run. Node N is on host N. */
final class LoopbackSessions implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(4);

  /** Longer than any run that a test checks. */
  private static final Duration ELAPSED_TIME = Duration.ofMinutes(5);

  record Host(
      int index,
      HostSession session,
      NetworkHostGroup group,
      RunRecorder recorder,
      List<Event> events) {}

  final NettyEventLoop loop = NettyEventLoop.start("runners", PollSchedule.IMMEDIATE);
  final HostList hostList;

  /** Those that have not been stopped. */
  final List<Host> hosts = new CopyOnWriteArrayList<>();

  private final PortLease ports = new PortLease();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  LoopbackSessions(int nodeHostCount, int loadHostCount) throws Exception {
    int hostCount = nodeHostCount + loadHostCount;
    HostList nodeHosts =
        HostList.parseEntries(
            Collections.nCopies(nodeHostCount, LOOPBACK),
            0,
            nodeHostCount,
            ports.acquirePorts(hostCount),
            LOOPBACK,
            "0123456789abcdef");
    hostList =
        loadHostCount == 0
            ? nodeHosts
            : nodeHosts.withLoadHosts(Collections.nCopies(loadHostCount, LOOPBACK));
    for (int index = 0; index < hostCount; index++) {
      HostSession session = new HostSession(hostList.withLocalIndex(index), List.of("on"));
      List<Event> events = new CopyOnWriteArrayList<>();
      RunRecorder recorder = new RunRecorder(loop, events::add);
      List<Integer> hostsByNode = IntStream.range(0, nodeHostCount).boxed().toList();
      hosts.add(
          new Host(
              index,
              session,
              new NetworkHostGroup(session, loop, recorder, hostsByNode),
              recorder,
              events));
    }
    callOnHosts(
        host -> {
          host.session().findFirstRun();
          host.session().joinRun();
          return host.group().monitorHosts(SILENCE_TIMEOUT, false);
        });
    loop.runAndWait(
        () ->
            hosts.forEach(
                host -> host.recorder().startRecording(loop.nanoTime() - ELAPSED_TIME.toNanos())));
    // The groups learn time zero in tasks of their own.
    loop.runAndWait(() -> {});
  }

  /** Calls {@code task} for every host at once, and returns the results in the hosts' order. */
  <T> List<T> callOnHosts(FailableFunction<Host, T, Exception> task) throws Exception {
    List<Future<T>> calls = hosts.stream().map(host -> submitTask(host, task)).toList();
    List<T> results = new ArrayList<>();
    for (Future<T> call : calls) {
      results.add(call.get());
    }
    return results;
  }

  <T> Future<T> submitTask(Host host, FailableFunction<Host, T, Exception> task) {
    return executor.submit(() -> task.apply(host));
  }

  /** Ends the session of {@code host} without a word to the others. */
  void stopHost(Host host) {
    hosts.remove(host);
    host.group().close();
    host.session().close();
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    hosts.forEach(this::stopHost);
    loop.close();
    ports.close();
  }
}

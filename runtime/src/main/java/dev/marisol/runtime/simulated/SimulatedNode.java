package dev.marisol.runtime.simulated;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.runtime.Environment;
import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.PacketQueue;
import dev.marisol.runtime.netty.PollSchedule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs at most one process at a time. Its disk, delay and partition outlive the
 * process. Call its methods between runs of the world or from {@link SimulatedWorld#getLoop}.
 */
public final class SimulatedNode {
  private static final long MIN_LATENCY_NANOS = MICROSECONDS.toNanos(40);
  private static final int LATENCY_JITTER_BITS = 16; // Up to 66 microseconds.
  private static final long MAX_CLOCK_OFFSET_NANOS = DAYS.toNanos(1);

  private final SimulatedWorld world;
  private final EventScheduler scheduler;
  private final int index;
  private final int generation;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final Map<Integer, SimulatedNode> machinesByIndex = new HashMap<>();
  private LinkConditions links = LinkConditions.HEALTHY;
  private @Nullable SimulatedTransport queryPort;
  private @Nullable SimulatedTransport replicationPort;
  private List<SimulatedTransport> ports = List.of();
  private @Nullable CpuModel cpuModel;
  private @Nullable SimulatedCpu cpu;
  private long clockOffsetNanos;
  private PacketQueue packetQueue = new PacketQueue(0);

  SimulatedNode(
      SimulatedWorld world,
      EventScheduler scheduler,
      int index,
      int generation,
      SplittableRandom random) {
    this.world = world;
    this.scheduler = scheduler;
    this.index = index;
    this.generation = generation;
    this.random = random;
    this.disk = new SimulatedDisk(scheduler, random.split());
  }

  /** Starts a process with one loop and port. Its clock has a new seeded origin. */
  public Environment start() {
    return startProcess(null);
  }

  /** Starts a process with {@code loopCount} loops, each with a port, on one clock. */
  public List<Environment> startLoops(int loopCount) {
    List<Environment> environments = new ArrayList<>(List.of(start()));
    List<SimulatedTransport> allPorts = new ArrayList<>(ports);
    while (environments.size() < loopCount) {
      SimulatedTransport port = openQueryPort();
      allPorts.add(port);
      environments.add(new Environment(port.loop, port, random.split(), null));
    }
    ports = List.copyOf(allPorts);
    return environments;
  }

  /** Starts a process that also has a replication loop and port, and this node's disk. */
  public Environment startWithReplication() {
    return startWithReplication(List.of());
  }

  /** As {@link #startWithReplication()}. See {@link LaunchGenerations#admitted}. */
  public Environment startWithReplication(List<Integer> admittedGenerations) {
    return startProcess(new LaunchGenerations(generation, admittedGenerations));
  }

  /** Ends the process, if there is one. Its connections close and unsynced writes are lost. */
  public void kill() {
    ports.forEach(SimulatedTransport::stop);
    ports = List.of();
    queryPort = null;
    replicationPort = null;
    disk.losePower();
  }

  public boolean isRunning() {
    return queryPort != null;
  }

  /** Holds the timers and input of the process until {@link #resume}. Its clock keeps running. */
  public void pause() {
    ports.forEach(port -> port.loop.pause());
  }

  /**
   * Pauses the query loop for {@code durationNanos} inside a task, just before one of its next
   * clock readings. The next reading has {@code readingNumber} 1.
   */
  public void pauseBeforeReading(int readingNumber, long durationNanos) {
    if (queryPort != null) {
      queryPort.loop.pauseBeforeReading(readingNumber, durationNanos);
    }
  }

  public void resume() {
    ports.forEach(port -> port.loop.resume());
  }

  public void setLinkConditions(LinkConditions newLinks) {
    links = newLinks;
    ports.forEach(port -> port.faults.setConditions(links));
  }

  /** Adds {@code newDelayNanos} to the latency of everything that this node sends. */
  public void setDelay(long newDelayNanos) {
    setLinkConditions(
        new LinkConditions(
            newDelayNanos,
            links.delayNanosByDestination(),
            links.blockedDestinations(),
            links.packets()));
  }

  /** Silently drops this node's frames to {@code nodeIndexes}, and to no other node. */
  public void setBlockedDestinations(Collection<Integer> nodeIndexes) {
    setLinkConditions(
        new LinkConditions(
            links.delayNanos(),
            links.delayNanosByDestination(),
            Set.copyOf(nodeIndexes),
            links.packets()));
  }

  /**
   * Makes this node's connections to the index of {@code machine} reach that machine, and closes
   * those that it has opened to the previous one.
   */
  public void setAddress(SimulatedNode machine) {
    SimulatedNode previous = getMachine(machine.index);
    if (!previous.equals(machine)) {
      machinesByIndex.put(machine.index, machine);
      ports.forEach(port -> port.closeConnectionsTo(previous));
    }
  }

  /** Makes each process that starts from now on pay for its CPU. By default computation is free. */
  public void setCpuModel(CpuModel newCpuModel) {
    cpuModel = newCpuModel;
  }

  /** Limits the current process, which must have a CPU model. {@code cores} may be infinite. */
  public void setCpuLimit(double cores) {
    requireNonNull(cpu).setLimit(cores);
    ports.forEach(port -> ((PollingLoop) port.loop).retrySuspendedWork());
  }

  /** Makes the running task of the current process use {@code durationNanos} of CPU. */
  public void chargeCpu(long durationNanos) {
    requireNonNull(cpu).chargeTime(durationNanos);
  }

  /** Returns the CPU time of the latest process. */
  public long getCpuNanos() {
    return requireNonNull(cpu).getUsedNanos();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** See {@link LaunchGenerations#own}. */
  public int getGeneration() {
    return generation;
  }

  int getIndex() {
    return index;
  }

  long drawLatencyNanos() {
    return MIN_LATENCY_NANOS + (random.nextLong() >>> (Long.SIZE - LATENCY_JITTER_BITS));
  }

  private SimulatedNode getMachine(int nodeIndex) {
    return machinesByIndex.getOrDefault(nodeIndex, world.getNode(nodeIndex));
  }

  /** {@code generations} is null for a process without replication. */
  private Environment startProcess(@Nullable LaunchGenerations generations) {
    if (isRunning()) {
      throw new IllegalStateException("node " + index + " is already running");
    }
    clockOffsetNanos = random.nextLong(MAX_CLOCK_OFFSET_NANOS);
    // The offset is a seeded value of this process, so the queue needs no further draw.
    packetQueue = new PacketQueue(clockOffsetNanos);
    cpu = cpuModel == null ? null : new SimulatedCpu(scheduler, cpuModel);
    SimulatedTransport queries = openQueryPort();
    queryPort = queries;
    if (generations == null) {
      ports = List.of(queries);
      return new Environment(queries.loop, queries, random.split(), null);
    }
    SimulatedTransport replication =
        openPort(PollSchedule.IMMEDIATE, remote -> getMachine(remote).replicationPort);
    replicationPort = replication;
    ports = List.of(queries, replication);
    return new Environment(
        queries.loop,
        queries,
        random.split(),
        new Environment.Replication(replication.loop, replication, disk, generations));
  }

  private SimulatedTransport openQueryPort() {
    return openPort(
        cpuModel == null ? PollSchedule.IMMEDIATE : cpuModel.schedule(), this::findQueryPort);
  }

  /** See {@link SimulatedWorld#getPortIndex}. */
  private @Nullable SimulatedTransport findQueryPort(int portIndex) {
    List<SimulatedTransport> remotePorts = getMachine(portIndex % world.countNodes()).ports;
    return remotePorts.isEmpty() ? null : remotePorts.get(portIndex / world.countNodes());
  }

  private SimulatedTransport openPort(
      PollSchedule schedule, IntFunction<@Nullable SimulatedTransport> portsByNodeIndex) {
    SimulatedLoop loop =
        cpu == null
            ? new InstantLoop(scheduler, clockOffsetNanos, this::handleCrash)
            : new PollingLoop(scheduler, clockOffsetNanos, this::handleCrash, cpu, schedule);
    SimulatedTransport port =
        new SimulatedTransport(scheduler, this, loop, packetQueue, portsByNodeIndex);
    port.faults.setConditions(links);
    return port;
  }

  private void handleCrash(RuntimeException cause) {
    throw new IllegalStateException(
        "node %d crashed at %d ns with seed %d: %s"
            .formatted(index, scheduler.nanoTime(), world.getSeed(), cause),
        cause);
  }
}

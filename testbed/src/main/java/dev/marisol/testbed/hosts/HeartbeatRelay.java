package dev.marisol.testbed.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.checker.events.Event;
import dev.marisol.runtime.EventLoop;
import dev.marisol.testbed.hosts.RunnerMessage.Heartbeat;
import dev.marisol.testbed.hosts.RunnerMessage.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spreads every host's {@link RunnerState} along the {@link RunnerTree}. A heartbeat has a few
 * numbers for each host, and only those states that its receiver lacks. Confined to its event loop.
 */
final class HeartbeatRelay {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The proposals of all hosts arrive at about the same time, and then share a message. */
  private static final long MIN_PUSH_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /** The runner whose state is relayed. */
  interface Owner {
    RunnerState updateState();

    /** Returns the time since time zero, if the runner has one. */
    long getElapsedNanos();

    /** Returns false to treat {@code heartbeat} as if it had not arrived. */
    boolean acceptsHeartbeat(Heartbeat heartbeat);

    /** Called once the states of {@code heartbeat} have been added. */
    void onHeartbeat(Heartbeat heartbeat);
  }

  private final EventLoop loop;
  private final HostLinks<RunnerMessage> links;
  private final RemoteRunners remotes;
  private final RunnerTree tree;
  private final Owner owner;
  private final Map<Integer, Map<Integer, Sighting>> sightingsByNeighbor = new HashMap<>();
  private final List<Event.SampleCopied> unsentSamples = new ArrayList<>();
  private final Set<Integer> calledHosts = new HashSet<>();
  private long beat;
  private long nextPushNanos;
  private boolean isPushPending;

  HeartbeatRelay(
      EventLoop loop,
      HostList hosts,
      HostLinks<RunnerMessage> links,
      RemoteRunners remotes,
      Owner owner) {
    this.loop = loop;
    this.links = links;
    this.remotes = remotes;
    this.owner = owner;
    tree = new RunnerTree(hosts);
    nextPushNanos = loop.nanoTime();
  }

  /** Calls the parent, or looks for one. The children's calls carry the news the other way. */
  void sendHeartbeats() {
    long nowNanos = loop.nanoTime();
    List<Integer> hosts = tree.selectHostsToCall(nowNanos, host -> remotes.isAlive(host, nowNanos));
    Set<Integer> formerNeighbors = new HashSet<>(calledHosts);
    Stream.concat(hosts.stream(), tree.listNeighbors(nowNanos).stream())
        .forEach(formerNeighbors::remove);
    formerNeighbors.forEach(links::disconnectHost);
    calledHosts.removeAll(formerNeighbors);
    hosts.forEach(this::callHost);
    unsentSamples.clear();
  }

  /** Sends the news to all neighbors without waiting for the next heartbeat. */
  void schedulePush() {
    if (!isPushPending) {
      isPushPending = true;
      loop.schedule(Math.max(0, nextPushNanos - loop.nanoTime()), this::pushStates);
    }
  }

  /** Sends {@code sample} toward the root of the tree. */
  void forwardSample(Event.SampleCopied sample) {
    unsentSamples.add(sample);
  }

  Heartbeat answerHeartbeat(Heartbeat heartbeat) {
    int host = heartbeat.sender().host();
    if (owner.acceptsHeartbeat(heartbeat)) {
      tree.recordCall(host, loop.nanoTime());
      addHeartbeat(heartbeat);
    }
    return createHeartbeat(host);
  }

  private void pushStates() {
    isPushPending = false;
    nextPushNanos = loop.nanoTime() + MIN_PUSH_INTERVAL_NANOS;
    tree.listNeighbors(loop.nanoTime()).forEach(this::callHost);
  }

  private void callHost(int host) {
    calledHosts.add(host);
    var unused =
        links
            .callHost(host, createHeartbeat(host), CALL_TIMEOUT)
            .thenAccept(
                reply -> {
                  if (reply.orElse(null) instanceof Heartbeat heartbeat
                      && owner.acceptsHeartbeat(heartbeat)) {
                    tree.recordReply(host, loop.nanoTime());
                    addHeartbeat(heartbeat);
                  }
                });
  }

  private Heartbeat createHeartbeat(int receiver) {
    long nowNanos = loop.nanoTime();
    RunnerState own = owner.updateState();
    List<Sighting> sightings = new ArrayList<>();
    sightings.add(new Sighting(own.host(), own.incarnation(), own.version(), ++beat, 0));
    List<RunnerState> states = new ArrayList<>();
    Map<Integer, Sighting> known = sightingsByNeighbor.getOrDefault(receiver, Map.of());
    for (RemoteRunners.Report report : remotes.listReports()) {
      RunnerState state = report.state();
      int ageMillis =
          (int) Math.min(Integer.MAX_VALUE, NANOSECONDS.toMillis(nowNanos - report.timeNanos()));
      sightings.add(
          new Sighting(
              state.host(), state.incarnation(), state.version(), report.beat(), ageMillis));
      Sighting theirs = known.get(state.host());
      if (state.host() != receiver
          && (theirs == null
              || theirs.incarnation() != state.incarnation()
              || theirs.version() < state.version())) {
        states.add(state);
      }
    }
    List<Event.SampleCopied> samples = List.of();
    if (tree.findParent(nowNanos).equals(Optional.of(receiver))) {
      samples = List.copyOf(unsentSamples);
      unsentSamples.clear();
    }
    return new Heartbeat(own, owner.getElapsedNanos(), sightings, states, samples);
  }

  private void addHeartbeat(Heartbeat heartbeat) {
    Map<Integer, RunnerState> statesByHost = new HashMap<>();
    heartbeat.states().forEach(state -> statesByHost.put(state.host(), state));
    statesByHost.put(heartbeat.sender().host(), heartbeat.sender());
    Map<Integer, Sighting> sightingsByHost = new HashMap<>();
    for (Sighting sighting : heartbeat.sightings()) {
      sightingsByHost.put(sighting.host(), sighting);
      Optional<RunnerState> previous = remotes.findState(sighting.host());
      RunnerState state = statesByHost.getOrDefault(sighting.host(), previous.orElse(null));
      if (state == null
          || state.incarnation() != sighting.incarnation()
          || state.version() != sighting.version()) {
        continue;
      }
      long timeNanos = loop.nanoTime() - MILLISECONDS.toNanos(sighting.ageMillis());
      if (remotes.addReport(new RemoteRunners.Report(state, sighting.beat(), timeNanos))
          && previous.map(old -> old.differsUrgently(state)).orElse(true)) {
        schedulePush();
      }
    }
    sightingsByNeighbor.put(heartbeat.sender().host(), sightingsByHost);
    owner.onHeartbeat(heartbeat);
  }
}

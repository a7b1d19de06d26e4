package dev.marisol.testbed.report;

import dev.marisol.checker.events.Action;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultLog;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.NodeFigures;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.testbed.load.RiderSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The report's charts for the last five minutes of a cluster that is up. Thread-safe. */
public final class LivePage {
  private static final int RETAINED_SECONDS = 300;

  private static final int STATUS_SECONDS = 2;

  private final RunDescription run;
  private final ClusterSamples samples;
  private final FaultLog faultLog = new FaultLog();
  private final List<Event.ActionStarted> actionStarts = new ArrayList<>();
  private final List<Event.ActionEnded> actionEnds = new ArrayList<>();
  private final ProbeHistory probes = new ProbeHistory();
  private final RiderTimeline riders = new RiderTimeline();
  private final RemoteFaults remoteFaults = new RemoteFaults();

  /** The times of the events that end a kill of a node, if one is active. */
  private final Map<Integer, NavigableSet<Long>> killEndNanosByNode = new HashMap<>();

  private String controls;
  private long nextDiscardNanos;

  public LivePage(RunDescription run) {
    this.run = run;
    controls = run.controls();
    samples = new ClusterSamples(run);
  }

  /** Adds a sample, or the start or end of a fault or an action. Other events have no effect. */
  public synchronized void addEvent(Event event) {
    samples.addEvent(event);
    faultLog.addEvent(event);
    if (event instanceof Event.ActionStarted start) {
      actionStarts.add(start);
      controls = Objects.requireNonNullElse(start.controls(), controls);
    } else if (event instanceof Event.ActionEnded end) {
      actionEnds.add(end);
    } else if (event instanceof Event.FaultStarted start && start.type() == FaultType.RESTART) {
      start.nodes().forEach(node -> getKillEnds(node).add(start.timeNanos()));
    } else if (event instanceof Event.ReplicaMoved move) {
      getKillEnds(move.node()).add(move.timeNanos());
    } else if (event instanceof Event.PresenceChanged change && !change.present()) {
      getKillEnds(change.node()).add(change.timeNanos());
    }
    if (event.timeNanos() >= nextDiscardNanos) {
      samples.discardBefore(event.timeNanos() - (RETAINED_SECONDS + 2) * Nanos.SECOND);
      nextDiscardNanos = event.timeNanos() + 10 * Nanos.SECOND;
    }
  }

  /** Sets the labels of the active faults that act only on other hosts. */
  public synchronized void setRemoteFaults(Set<String> labels, long nowNanos) {
    remoteFaults.setActiveLabels(labels, nowNanos);
  }

  /** Adds what the riders of the cluster's own load have seen. */
  public synchronized void addRiderSample(RiderSample sample) {
    riders.addSample(sample);
    riders.discardBefore(sample.second() - RETAINED_SECONDS - 2);
  }

  /**
   * Records a probe of a gateway from outside; {@code roundTripMillis} is infinite if it failed.
   */
  public synchronized void recordProbe(int gatewayIndex, double roundTripMillis) {
    int node = run.findNodes(RunDescription.Tier.GATEWAY).get(gatewayIndex);
    probes.addProbe(run.nodes().get(node).name(), roundTripMillis);
  }

  /** Returns the page, which polls the relative URL {@code data.json} every second. */
  public String renderHtml(long nowNanos, @Nullable ControlPanel panel) {
    return createPage(nowNanos, panel).renderHtml();
  }

  /** Returns the content of {@code data.json}. */
  public String renderData(long nowNanos, @Nullable ControlPanel panel) {
    return createPage(nowNanos, panel).renderJson();
  }

  private synchronized Page createPage(long nowNanos, @Nullable ControlPanel panel) {
    // Some nodes have not yet reported the latest second.
    long endSecond = Math.max(0, nowNanos / Nanos.SECOND - 1);
    long firstSecond = Math.max(0, endSecond - RETAINED_SECONDS);
    List<Fault> faults =
        listFaults().stream()
            .filter(
                fault ->
                    fault.startNanos() <= nowNanos
                        && fault.endNanos() >= firstSecond * Nanos.SECOND)
            .toList();
    NodeFigures figures = new NodeFigures(samples, faults);
    List<Figures> timeline =
        LongStream.range(firstSecond, endSecond)
            .mapToObj(second -> measureSeconds(figures, second, second + 1))
            .toList();
    List<Fault> activeFaults =
        faults.stream().filter(fault -> fault.endNanos() >= nowNanos).toList();
    List<Integer> presentNodes = listPresentNodes(nowNanos);
    Map<String, Double> probeMillisByGateway = new LinkedHashMap<>(probes.findSlowestProbes());
    probeMillisByGateway
        .keySet()
        .retainAll(presentNodes.stream().map(node -> run.nodes().get(node).name()).toList());
    LiveStatus status =
        new LiveStatus(
            run,
            controls,
            measureSeconds(figures, Math.max(0, endSecond - STATUS_SECONDS), endSecond),
            Set.copyOf(presentNodes),
            listSilentNodes(nowNanos),
            probeMillisByGateway,
            Stream.concat(
                    activeFaults.stream().map(Fault::getLabel),
                    remoteFaults.listActiveLabels().stream())
                .toList(),
            activeFaults.stream().anyMatch(this::delaysRiderReplies),
            panel != null && panel.hasLoadFailed());
    List<Band> bands =
        Stream.of(
                faults.stream().map(fault -> Band.fromFault(fault, 0)),
                remoteFaults.retainBands(firstSecond).stream(),
                Action.mergeEvents(actionStarts, actionEnds).stream()
                    .filter(action -> action.endNanos() >= firstSecond * Nanos.SECOND)
                    .map(action -> Band.fromAction(action, 0)))
            .flatMap(stream -> stream)
            .toList();
    return new Page(
        true,
        run.scenario(),
        "",
        Headline.describeSettings(List.of(run)),
        status.describeStatus(),
        Timelines.create(
            ChartDefinition.LIVE_CHARTS,
            firstSecond,
            List.of(new Timelines.Source("chain", timeline, bands))),
        List.of(status.createCard()),
        List.of(),
        List.of(),
        List.of(),
        panel);
  }

  private Figures measureSeconds(NodeFigures nodeFigures, long startSecond, long endSecond) {
    Figures figures =
        nodeFigures.measureInterval(
            new Interval(startSecond * Nanos.SECOND, endSecond * Nanos.SECOND));
    riders.addFigures(figures, startSecond, endSecond);
    return figures;
  }

  /** A kill lasts until each of its nodes has been restarted, rebuilt or removed. */
  private List<Fault> listFaults() {
    return faultLog.getFaults().stream()
        .map(fault -> fault.type() == FaultType.KILL ? fault.withEnd(findKillEnd(fault)) : fault)
        .toList();
  }

  private long findKillEnd(Fault kill) {
    return kill.nodes().stream()
        .mapToLong(
            node ->
                Objects.requireNonNullElse(
                    getKillEnds(node).higher(kill.startNanos()), Fault.NOT_REMOVED))
        .max()
        .orElse(kill.endNanos());
  }

  private NavigableSet<Long> getKillEnds(int node) {
    return killEndNanosByNode.computeIfAbsent(node, key -> new TreeSet<>());
  }

  private boolean delaysRiderReplies(Fault fault) {
    return fault.type() == FaultType.DELAY
        && fault.fromNodes().isEmpty()
        && !Collections.disjoint(fault.nodes(), run.findNodes(RunDescription.Tier.GATEWAY));
  }

  private List<String> listSilentNodes(long nowNanos) {
    return listPresentNodes(nowNanos).stream()
        .filter(node -> !samples.getSeries(node, SampledMetric.REQUESTS).isSampledAt(nowNanos))
        .map(node -> run.nodes().get(node).name())
        .toList();
  }

  private List<Integer> listPresentNodes(long nowNanos) {
    return samples
        .getPresence()
        .filterPresent(IntStream.range(0, run.nodes().size()).boxed().toList(), nowNanos);
  }
}

package dev.marisol.testbed.hosts;

import static dev.marisol.checker.history.RiderHistoryFormat.MAX_TIME_NANOS;
import static dev.marisol.testbed.hosts.HostLinks.checkRange;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.marisol.checker.events.Event;
import dev.marisol.services.tier.Metric;
import java.util.List;

/** A request or a reply between the runners of {@code marisol run}. */
sealed interface RunnerMessage {
  /** Throws {@link IllegalArgumentException} unless another of {@code hosts} may have sent this. */
  default void checkBounds(HostList hosts, int runCount) {}

  /**
   * Passes on what the sender knows of every host. The reply is another heartbeat.
   *
   * @param elapsedNanos the time since time zero, if the sender's phase has one
   * @param sightings one for each host that the sender has heard of, itself included
   * @param states those of third hosts that the receiver lacks, going by its last sightings
   * @param samples new samples of replicas, on their way to the first generator host
   */
  record Heartbeat(
      RunnerState sender,
      long elapsedNanos,
      List<Sighting> sightings,
      List<RunnerState> states,
      List<Event.SampleCopied> samples)
      implements RunnerMessage {
    public Heartbeat {
      requireNonNull(sender, "sender");
      sightings = List.copyOf(sightings);
      states = List.copyOf(states);
      samples = List.copyOf(samples);
    }

    @Override
    public void checkBounds(HostList hosts, int runCount) {
      sender.checkBounds(hosts, runCount);
      states.forEach(state -> state.checkBounds(hosts, runCount));
      if (sender.phase().hasTimeZero()) {
        checkRange("elapsedNanos", elapsedNanos, -MAX_TIME_NANOS, MAX_TIME_NANOS);
      }
      for (Sighting sighting : sightings) {
        checkRange("host", sighting.host(), 0, hosts.names().size() - 1);
        checkRange("ageMillis", sighting.ageMillis(), 0, Integer.MAX_VALUE);
      }
      int metricCount = Metric.values().length;
      for (Event.SampleCopied copy : samples) {
        checkRange("timeNanos", copy.sample().timeNanos(), -MAX_TIME_NANOS, MAX_TIME_NANOS);
        checkRange("values length", copy.sample().values().length, metricCount, metricCount);
      }
    }
  }

  /**
   * The latest sign of life from {@code host}.
   *
   * @param version that of its {@link RunnerState}
   * @param beat rises with each heartbeat that {@code host} sends
   * @param ageMillis the time since that heartbeat, less its time in transit
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Sighting(int host, int incarnation, long version, long beat, int ageMillis) {}

  /** Asks for the bytes of {@code key} from {@code offset} on. */
  record ChunkRequest(ShareKey key, int offset) implements RunnerMessage {
    public ChunkRequest {
      requireNonNull(key, "key");
    }

    @Override
    public void checkBounds(HostList hosts, int runCount) {
      checkRange("runIndex", key.runIndex(), 0, runCount - 1);
      checkRange("reporter", key.reporter(), 0, hosts.names().size() - 1);
      checkRange("shedLatencyFromNanos", key.shedLatencyFromNanos(), 0, MAX_TIME_NANOS);
      checkRange("offset", offset, 0, ShareExchange.MAX_SHARE_BYTES);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  record Chunk(byte[] bytes, boolean last) implements RunnerMessage {
    public Chunk {
      checkRange("bytes length", bytes.length, last ? 0 : 1, ShareExchange.CHUNK_BYTES);
    }
  }

  /** The requested bytes do not exist yet. */
  record Pending() implements RunnerMessage {}

  /** The requested bytes will never exist. */
  record Refusal(String reason) implements RunnerMessage {
    public Refusal {
      reason = HostLinks.sanitizeText(reason);
    }
  }
}

package dev.marisol.services.tier;

/** What a node measures. Counters are cumulative since the process started. */
public enum Metric {
  REQUESTS(Kind.COUNTER, "Requests offered to this node's stage."),
  SHED(Kind.COUNTER, "Requests that this node refused for overload."),
  EXPIRED(Kind.COUNTER, "Requests dropped for their deadline or the queue timeout."),
  ERRORS(Kind.COUNTER, "Requests that failed with an error of this node."),
  SERVED(Kind.COUNTER, "Requests that completed the stage."),
  WASTED(Kind.COUNTER, "Served requests whose caller had already timed out."),
  BUSY_NANOS(
      Kind.COUNTER, "Worker time divided by the worker count; event-loop time without a capacity."),
  QUEUE_DELAY_NANOS(Kind.COUNTER, "Total time that served requests waited for a worker."),
  QUEUE_LENGTH(Kind.GAUGE, "Requests waiting for a worker or a pool slot."),
  IN_SERVICE(Kind.GAUGE, "Requests that hold a worker."),
  BACKLOG_NANOS(Kind.GAUGE, "Predicted queue delay of a new request."),
  MEASURED_CAPACITY(Kind.GAUGE, "Requests per second that this node measures it can serve."),
  RETRIES(Kind.COUNTER, "Calls that repeated an earlier one."),
  HEDGES(Kind.COUNTER, "Retries that were sent while an earlier attempt was still open."),
  RETRIES_DENIED(Kind.COUNTER, "Retries that the retry budget refused."),

  RIDER_ANSWERS(Kind.COUNTER, "Rider requests that a gateway answered."),
  RIDER_ANSWER_NANOS(Kind.COUNTER, "Total time that a gateway took for its answers."),
  RIDER_LATE_ANSWERS(Kind.COUNTER, "Answers for which a gateway took longer than rider.timeout."),
  RIDER_FAILURES(Kind.COUNTER, "Rider requests to which a gateway replied with 503 or 504."),
  RIDER_FAILURE_NANOS(Kind.COUNTER, "Total time that a gateway took for its failures."),

  RIDER_INVALID_REQUESTS(
      Kind.COUNTER,
      "Rider requests that a gateway rejected for their path, method, headers or body."),
  FAILOVERS(Kind.COUNTER, "Times that a node was found silent or disconnected."),

  CONNECTIONS_ACCEPTED(Kind.COUNTER, "Rider connections that a gateway accepted."),
  READ_HITS(Kind.COUNTER, "Reads that a booking node or gateway answered from a cache."),
  READ_MISSES(Kind.COUNTER, "Reads for which a booking node needed the store."),
  READS_COALESCED(Kind.COUNTER, "Reads that shared another read's lookup."),
  EXPIRIES_DEFERRED(Kind.COUNTER, "Reads answered from a fresh entry past its TTL."),
  FILLS_PACED(Kind.COUNTER, "Fills that a booking node withheld for lack of store headroom."),
  SOLD_OUT_ANSWERS(Kind.COUNTER, "Bookings of a sold-out train that needed no query."),
  CACHE_HITS(Kind.COUNTER, "Lookups that this node's cache answered."),
  CACHE_MISSES(Kind.COUNTER, "Lookups that this node's cache could not answer."),
  CACHE_FILLS(Kind.COUNTER, "Entries stored in this node's cache."),
  CACHE_ENTRIES(Kind.GAUGE, "Entries in this node's cache, expired ones included."),
  NEAR_CACHE_ENTRIES(Kind.GAUGE, "Entries in this node's near cache, expired ones included."),
  FEED_POLLS(Kind.COUNTER, "Change feed polls that this node sent to the store."),
  STORE_ARRIVALS(Kind.COUNTER, "Queries that arrived at this replica: served, shed or redirected."),
  STORE_FIRST_ARRIVALS(Kind.COUNTER, "Queries that arrived at this replica and were not retries."),
  STORE_LEADER(Kind.GAUGE, "1 while this replica leads its shard and takes queries."),
  STORE_TERM(Kind.GAUGE, "This replica's Raft term."),
  STORE_RECOVERING(Kind.GAUGE, "1 until this replica has passed its start-up gate and caught up."),
  STORE_AWAITED_REPLICAS(
      Kind.GAUGE, "Bit N is set while this replica has no leader and replica N is silent."),
  STORE_DIRECTORY_CONFLICT(
      Kind.GAUGE,
      "1 if this replica holds another chain's data, 2 if a diverged copy's, 3 if undecided, 4 if a later term skips its entries, 5 if it cannot write, 6 if its bookings are ahead of every log."),
  STORE_GENERATION(
      Kind.GAUGE, "0 for an original replica, and higher for each that a repair built."),
  STORE_PHASE(
      Kind.GAUGE, "0 for a member of its shard, 1 for a learner that copies it, 2 once replaced."),
  STORE_SILENT_REPLICA(
      Kind.GAUGE, "The follower that has been silent longest, or -1 unless leading."),
  STORE_SILENT_GENERATION(
      Kind.GAUGE, "The generation that the shard has committed for that follower."),
  STORE_SILENT_NANOS(
      Kind.GAUGE, "How long that follower has left this leader's requests unanswered."),
  STORE_TRANSFERS(Kind.COUNTER, "Times that this replica chose to hand its leadership to another."),
  STORE_BOOKINGS(Kind.GAUGE, "Bookings that this replica has applied."),
  STORE_DISK_BYTES(Kind.GAUGE, "Size of this replica's log and snapshot.");

  /** Whether a value accumulates or is a current level. */
  public enum Kind {
    COUNTER,
    GAUGE
  }

  private final Kind kind;
  private final String description;

  Metric(Kind kind, String description) {
    this.kind = kind;
    this.description = description;
  }

  public Kind getKind() {
    return kind;
  }

  public String getDescription() {
    return description;
  }
}

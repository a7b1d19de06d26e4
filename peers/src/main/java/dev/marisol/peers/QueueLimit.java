package dev.marisol.peers;

/**
 * A concurrency limit, given as the queue that it allows so that one value serves every capacity.
 *
 * @param minLength a floor in requests, which keeps random bursts at a small shard from being shed
 */
record QueueLimit(double delayMillis, int minLength) {
  static QueueLimit parse(PresetParameters parameters, String name, double defaultMillis) {
    return new QueueLimit(
        parameters.getMillis(name, parameters.scaleQueue(defaultMillis), 0),
        (int) parameters.getNumber("min_queue_length", parameters.scaleQueue(32), 0, 1_000_000));
  }

  int toConcurrency(Capacity capacity) {
    return Math.max(capacity.toConcurrency(delayMillis), capacity.toConcurrency(0) + minLength);
  }
}

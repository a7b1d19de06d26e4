package dev.marisol.benchmarks.profile;

/** A part of a run, in seconds from the start of the command. */
record Phase(String name, double startSeconds, double endSeconds) {
  boolean contains(double timeSeconds) {
    return timeSeconds > startSeconds && timeSeconds <= endSeconds;
  }

  double getDurationSeconds() {
    return endSeconds - startSeconds;
  }
}

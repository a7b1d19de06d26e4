package dev.marisol.checker.history;

/**
 * Who sent one attempt, in a run with populations.
 *
 * @param population an index into the run's populations
 * @param journeyId the id of a recorded journey, or {@link #NO_JOURNEY} if the population has no
 *     journey
 * @param step an index into the population's steps; 0 if it has none
 * @param auxiliary whether an answer does not count toward the step's repetitions, as for a login
 *     or a redirect. Only a history of version 5 has those as requests of their own
 * @param waitlisted whether the reply was the refusal of a waiting room, with a ticket
 * @param dependent whether the request follows an earlier one of its rider, as a later step, a
 *     refresh or a poll does
 */
public record Sender(
    int population,
    long journeyId,
    int step,
    boolean auxiliary,
    boolean waitlisted,
    boolean dependent) {
  public static final long NO_JOURNEY = -1;

  /** Creates the sender of a request that belongs to no journey. */
  public Sender(int population) {
    this(population, NO_JOURNEY, 0, false, false, false);
  }
}

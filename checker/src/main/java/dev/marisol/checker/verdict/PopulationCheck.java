package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.result.PopulationResult;
import dev.marisol.checker.result.Verdict;
import java.util.List;
import java.util.Locale;

/** Judges each population on its own. */
public record PopulationCheck(RunEvents events, List<PopulationTraffic> populations) {

  /** Returns a clause for each welcome population that was unhealthy before the trigger. */
  public List<String> findProblems() {
    Interval preTrigger = events.getPreTriggerPeriod();
    return populations.stream()
        .filter(each -> !each.getPopulation().unwelcome())
        .filter(each -> RecoveryTime.isBelowLevel(each.getTraffic().getRequests(), preTrigger, 1))
        .map(
            each ->
                String.format(
                    Locale.ROOT,
                    "%s was %.0f%% for the population '%s'",
                    ValidityCheck.UNHEALTHY_START,
                    100 * each.getTraffic().getRequests().getGoodput(preTrigger),
                    each.getPopulation().name()))
        .toList();
  }

  public List<PopulationResult> createResults(RecoveryCheck recovery, boolean valid) {
    return populations.stream()
        .map(
            population ->
                population.createResult(
                    valid ? recovery.getVerdict(population) : Verdict.INVALID,
                    valid ? recovery.getRecoverySeconds(population) : Double.NaN,
                    !events.run().isExternalService()))
        .toList();
  }
}

package dev.marisol.testbed.up;

import dev.marisol.testbed.scenario.Scenario;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the rate of a live chain's load. */
public final class LoadRate {
  /** The generators and the chain's memory are sized for the scenario's own rate. */
  private static final int MAX_PERCENT = 500;

  /** Commas may separate thousands, as they do in every rate that is printed. */
  private static final Pattern SYNTAX =
      Pattern.compile("((?:[0-9]+|[1-9][0-9]{0,2}(?:,[0-9]{3})+)(?:\\.[0-9]+)?)(%?)");

  private LoadRate() {}

  /** Returns the requests/s of a number, or of a percentage of the scenario's highest rate. */
  public static double parseRate(String text, Scenario scenario) {
    double scenarioRate = getScenarioRate(scenario);
    double maxRate = scenarioRate * MAX_PERCENT / 100;
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (matcher.matches()) {
      double number = Double.parseDouble(matcher.group(1).replace(",", ""));
      double rate = matcher.group(2).isEmpty() ? number : scenarioRate * number / 100;
      if (rate <= maxRate) {
        return rate;
      }
    }
    throw new BadRequestException(
        String.format(
            Locale.ROOT,
            "RATE must be from 0 to %.0f requests/s, or from 0%% to %d%% of the scenario's %.0f, got '%s'",
            Math.floor(maxRate),
            MAX_PERCENT,
            scenarioRate,
            text));
  }

  static double getScenarioRate(Scenario scenario) {
    return scenario.workload().rateProfile().getMaxRate();
  }

  static String formatRate(double requestsPerSecond) {
    // Three significant digits keep a small rate from reading as 0.
    BigDecimal rate = BigDecimal.valueOf(requestsPerSecond);
    return (requestsPerSecond < 100
            ? rate.round(new MathContext(3)).stripTrailingZeros().toPlainString()
            : String.format(Locale.ROOT, "%,.0f", requestsPerSecond))
        + " requests/s";
  }
}

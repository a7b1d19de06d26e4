package dev.marisol.testbed.scenario.csv;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a column of numbers with either decimal separator and with digit groups. */
final class NumberColumn {
  private static final Map<Character, Pattern> SYNTAX_BY_DECIMAL_SEPARATOR =
      Map.of('.', compileSyntax("\\.", "[, ']"), ',', compileSyntax(",", "[. ']"));

  private NumberColumn() {}

  /** Uses the decimal separator that reads every cell, and refuses if both do and they disagree. */
  static List<BigDecimal> parseNumbers(List<Cell> cells, @Nullable Character decimalSeparator) {
    List<Character> separators =
        decimalSeparator == null ? List.of('.', ',') : List.of(decimalSeparator);
    return Interpretations.selectUnique(
        cells,
        separators.stream()
            .<Interpretations.Parser<BigDecimal>>map(s -> text -> parseNumber(text, s))
            .toList(),
        numbers -> numbers,
        "is not a number of 0 or more in the notation of the rows above it",
        "has either a decimal or a thousands separator; set workload.rate_csv.decimal_separator"
            + " to \".\" or \",\"");
  }

  private static Optional<BigDecimal> parseNumber(String text, char decimalSeparator) {
    if (!Objects.requireNonNull(SYNTAX_BY_DECIMAL_SEPARATOR.get(decimalSeparator))
        .matcher(text)
        .matches()) {
      return Optional.empty();
    }
    String digits = text.replaceAll(decimalSeparator == '.' ? "[, ']" : "[. ']", "");
    return Optional.of(new BigDecimal(digits.replace(',', '.')).stripTrailingZeros());
  }

  private static Pattern compileSyntax(String decimalSeparator, String groupSeparator) {
    return Pattern.compile(
        "\\+?([0-9]{1,20}|[1-9][0-9]{0,2}(%s[0-9]{3}){1,6}|(?=%s[0-9]))(%s[0-9]{1,20})?([eE][-+]?[0-9]{1,2})?"
            .formatted(groupSeparator, decimalSeparator, decimalSeparator));
  }
}

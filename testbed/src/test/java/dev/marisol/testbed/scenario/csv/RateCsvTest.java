package dev.marisol.testbed.scenario.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateCsvTest {
  private static final RateCsv.Options INFERRED =
      new RateCsv.Options(null, null, null, null, null, 100);
  private static final List<RateCsv.Row> EXPECTED_ROWS =
      List.of(
          new RateCsv.Row(Duration.ZERO, 900.5), new RateCsv.Row(Duration.ofMinutes(1), 45_200));

  @TempDir Path directory;

  private List<RateCsv.Row> readText(String text, RateCsv.Options options) throws IOException {
    return readContents(text, options).rows();
  }

  private RateCsv.Contents readContents(String text, RateCsv.Options options) throws IOException {
    return RateCsv.readFile(Files.writeString(directory.resolve("rate.csv"), text), options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF\"Time\",\"HTTP requests/s\"\r\n2027-01-08 18:00:00,900.5\r\n2027-01-08 18:01:00,45200\r\n",
        "sep=,\nTime,Requests\n1799431200000,900.5 req/s\n1799431230000,\n1799431260000,45.2K req/s\n",
        "Series;Time;RPS\napi;2027-01-08T18:00:00Z;900.5\napi;2027-01-08T19:01:00+01:00;4.52E+04\n",
        "sep=;\nZeit;Rate\n18:00:00;900,5\n18:01:00;45.200\nSumme;46.100,5\n",
        "Forecast\n\nZeit;Requests/s\n08.01.2027 18:00;900,5\n08.01.2027 18:01;45.200\n;\n",
        "time\trate\n1/18/2027 11:59 PM\t900.5\n1/18/2027 11:59:30 PM\tnull\n1/19/2027 12:00 AM\t45 200\n",
        "Time,200\n18:00:00,900.5/s\n18:01:00,45200 rps\n",
        "# exported, 2027-01-08\nExpected load,\nTime,200\n18:00:00,900.5/s\n18:01:00,45200/s\n",
        "time (s),rate\n0,900.5\n60,\"45,200\"\n",
        "minute,requestsPerMinute\n0,54030\n1,2712000\n",
        "elapsedMs,throughput_rpm\n0,54030\n60000,2712000\n",
        "timestamp,req/s\n1799431200000000,900.5\n1799431260000000,45200\n",
        "rate,minutes\n45200,6\n900.5,5\n",
        "s,K req/s\n0,0.9005\n60,45.2\n",
        "Thousands of requests per second\ns,K req/s,note\n0,0.9005,peak\n60,45.2,\n",
        "s,kRPS\n0,0.9005\n60,45.2\n",
        "s,kreq/s\n0,0.9005\n60,45.2\n",
        "s,req/s (k)\n0,0.9005\n60,45.2\n",
        "s,RPS x1000\n0,0.9005\n60,45.2\n",
        "s,Requests (000s) per minute\n0,54.03\n60,2712\n",
        "s,requests_per_minute_in_thousands\n0,54.03\n60,2712\n",
        "s,Million requests per hour\n0,3.2418\n60,162.72\n",
        "s,M req/h\n0,3.2418\n60,162.72\n",
        "s,shard k\n0,0.9005 thousand req/s\n60,0.0452 Million req/s\n",
        "s,req/s\n0,0.9005k\n60,0.0452 Mil\n",
        "Time,requests/s\n18:00:00,900.5\n18:01:00,45200\nTotal,46100.5\n",
        "Time,requests/s\n18:00:00,900.5\n18:01:00,45200\n,\nMittelwert,23050\nPeak,45.2K\n",
        "\"Time\",\"sum(rate(http_requests_total{code=\"\"200\"\"}[5m]))\"\n1799431200000,900.5\n1799431260000,45200\n",
        "Id,m1\nStatusCode,Complete\nMessages,\nFull label,us-east-1 AWS/ApplicationELB LoadBalancer:app/lb/50dc6c495c0c9188 RequestCount\nLabel,RequestCount\n2027/01/08 18:00:00,54030\n2027/01/08 18:01:00,2712000\n",
        "query,group,time,value\nsum:http.hits{env:prod}.as_rate(),host:web-1,2027-01-08T18:00:00.000Z,900.5\nsum:http.hits{env:prod}.as_rate(),host:web-1,2027-01-08T18:01:00.000Z,45200\n",
        "Time,requests/s\n,-\n18:00:00,900.5\n18:01:00,45200\n",
        "at,requests per minute\n1m,54030\n120s,2712000\n",
        "Time,Rate\n\"Jan 8, 2027 6:00:00 PM\",900.5\n\"Jan 8, 2027 6:01:00 PM\",45200\n",
      })
  void readsCommonExports(String text) throws IOException {
    assertThat(readText(text, INFERRED)).isEqualTo(EXPECTED_ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s,rate~0,1.234~1,2.345                         | row 2: "1.234" has either a decimal or a thousands
          s,rate~01/02/2027 23:59,1~02/02/2027 00:00,2   | row 3: "02/02/2027 00:00" has two readings
          t,rate~18:00,1~18:05,2                         | row 3: "18:05" has two readings
          t,rate~46030.75,1~46030.76,2                   | row 2: "46030.75" has no unit
          time,rate~0,1~5,2                              | row 2: "0" has no unit
          time,rate~20270108180000,1~20270108180100,2    | row 2: "20270108180000" has no unit
          s,"{handler=""/m/search""}"~0,60~5,120         | row 2: "60" has no unit
          s,GET /api/m~0,60~5,120                        | row 2: "60" has no unit
          s,lakh requests per hour~0,60~5,120            | row 2: "60" has no unit, and its header "lakh requests per hour" has the unknown word "lakh"
          s,100 req/s~0,60~5,120                         | row 2: "60" has no unit, and
          s,m req/s~0,60~5,120                           | row 2: "60" has no unit, and
          s,req/s per node~0,60~5,120                    | row 2: "60" has no unit, and
          s,"10,000s req/s"~0,60~5,120                   | row 2: "60" has no unit, and
          s,K req/s~0,60K~5,120K                         | row 2: "60K" has its own unit or multiplier
          s,rate~0,6 dozen req/s~5,7 dozen req/s         | row 2: "6 dozen req/s" is not a rate
          Figures in thousands~s,req/s~0,60~5,120        | row 1: "Figures in thousands" has a multiplier above
          Time,Requests (000s)~s,req/s~0,60~5,120        | row 1: "Requests (000s)" has a multiplier above
          s,rps~0,2~5,3~,~All figures in thousands,      | row 5: "All figures in thousands" has a multiplier
          `# requests in thousands~s,rps~0,2~5,3`        | row 1: "# requests in thousands" has a multiplier
          s,rate,unit~0,2,K req/s~5,3,K req/s            | row 2: "K req/s" has a multiplier
          s,rate,unit~0,2,rpm~5,3,rpm                    | row 2: "rpm" has another unit
          s,rps,(in thousands)~0,2,~5,3,                 | row 1: "(in thousands)" has a multiplier
          In millions~s,K req/s~0,2~5,3                  | row 1: "In millions" has a multiplier
          Requests per minute,~s,rate~0,2~5,3            | row 1: "Requests per minute" has another unit
          s,rate~0,2~5,3~#unit:req/min                   | row 4: "#unit:req/min" has another unit
          s,count~0,60~5,120                             | row 2: "60" has no unit
          s,rate~0,60 ms~5,120 ms                        | row 2: "60 ms" is not a rate
          t,a,b~0,1,2~1,3,4                              | 2 columns [a, b] could be the rate column
          s,rate~0,1~5,2~5,3                             | row 4: "5" repeats or reverses the time of row 3
          s,rate~0,1~~5,-2                               | row 4: "-2" is not a number of 0 or more
          s,rate~0,1~5,many                              | row 3: "many" is not a rate
          s,rate~0,oops~5,1~6,2                          | row 2: "oops" is not a rate
          t,rate~soon,7~5,1~6,2                          | row 2: "soon" is not a time
          t,rate~,7~5,1~6,2                              | row 2: "" is not a time
          s,rate~0,1~#REF!,7~6,2                         | row 3: "#REF!" is not a
          s,rate~0,1~5,45,000                            | row 3: "000" is beyond the 2 columns
          scale,1000~s,rps~0,45~60,45                    | row 1: "1000" has a number outside the table
          s,rps~0,45~60,45~scale,1000                    | row 4: "1000" has a number outside the table
          s,rps~0,45~60,45~Total in thousands,90         | row 4: "Total in thousands" has a multiplier
          s,rps~0,45~Total,45~60,45                      | row 3: "Total" is not a
          s,sum(rate(x[5m])) * 60~0,60~5,120             | row 2: "60" has no unit
          query,s,value~sum:x{*}.as_count(),0,1~q,5,2    | row 2: "1" has no unit
          s,rate~0,1                                     | needs at least 2 rows
          s,rate~0,"1                                    | invalid CSV
          hello                                          | no row has both a time and a rate
          """)
  void refusesMalformedOrAmbiguousFilesWithRowAndCause(String rows, String expectedMessage) {
    assertThatThrownBy(() -> readText(rows.replace('~', '\n'), INFERRED))
        .isInstanceOf(RateCsvException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Requests per 5 minutes",
        "per 5 minutes",
        "requests per five minutes",
        "Requests per 10s",
        "per day",
        "per 0.5 s",
        "per bucket",
        "hits/min",
        "Unit: 1/min",
        "1/min",
        "[/min]",
        "req/5min",
        "visits / day",
        "min⁻¹",
        "Requests every 15 minutes",
        "hits a minute",
        "Hourly totals",
        "5-minute counts",
        "Anfragen pro Minute",
        "req/s in the chart and req/min here",
        "in hundreds",
        "in billions",
        "1 = 1 thousand",
        "unit: 1 thousand riders",
        "in 10 thousands",
        "multiply by 1 thousand to get requests",
        "divided by 2 million for display",
        "figures: 1 thousand users",
        "3000 requests per minute",
        "HTTP 200 responses per minute",
        "Release 2027 visits per day",
        "peak 270 thousand riders per 5 minutes",
        "Gateway 3 bookings/min",
        "unit: r/m",
        "sum(increase(http_requests_total[1m]))",
        "increase(http_requests_total[$__interval])",
        "sum(count_over_time({job=gateway}[5m]))",
        "sum(rate(http_requests_total[5m])) * 60",
        "60 * sum(rate(http_requests_total[5m]))",
        "sum:http.hits{*}.as_count()",
        "SUM(INCREASE(x[1m]))",
        "increase (x[1m])",
        "increase (x[$__interval])",
        "stats count(*) by bin(5m)",
        "Period: 60 seconds - Statistic: Sum",
        "timechart span=1m count",
        "per_minute(sum:requests{*})",
        "avg(rate(x[1m])) * 60",
        "sum(rate(x[$range])) * $factor",
        "unknown_function(sum(rate(x[1m])))",
        "aggregation PT5M",
        "5min",
        "minutely",
        "step 60",
        "multiply by 60",
        "1000 req/s",
        "scale: 1000",
        "scaled by 0.001",
        "scaling factor = 1e3",
        "/ 1000",
        "x60",
        "values in k",
        "k/s",
        "M",
        "2 million riders. Figures in thousands"
      })
  void refusesAnotherUnitOrMultiplierInAnyNote(String note) {
    for (String text : listFilesWithNote("rate", note)) {
      assertThatThrownBy(() -> readText(text, createColumnOptions(null)), text)
          .hasMessageContaining(note)
          .hasMessageContaining("rate_unit");
    }
  }

  /** The header {@code rate} names no unit, so a note in any language could be the unit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TPM",
        "unit: lakh",
        "in Tausend",
        "万",
        "total requests",
        "stats count by _time",
        "Evening release"
      })
  void refusesAnyNoteIfTheHeaderStatesNoUnit(String note) {
    String footer = "s,rate\n0,1\n5,2\nTotal %s,3\n".formatted(note);

    assertThat(Stream.concat(listFilesWithNote("rate", note).stream(), Stream.of(footer)))
        .allSatisfy(
            text ->
                assertThatThrownBy(() -> readText(text, INFERRED))
                    .hasMessageContainingAll("is free text", "rate_unit"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"total requests per second", "sum(rate(http_requests_total[5m]))"})
  void acceptsANoteThatOnlyStatesTheAssumedUnit(String note) throws IOException {
    for (String text : listFilesWithNote("rate", note)) {
      assertThat(readText(text, createColumnOptions(null))).as(text).isEqualTo(EXPECTED_ROWS);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hits a minute",
        "Hourly totals",
        "unit: M",
        "increase(http_requests_total[$__interval])",
        "sum:http.hits{*}.as_count()"
      })
  void refusesANoteThatMayContradictTheUnitOfTheHeader(String note) {
    for (String text : listFilesWithNote("rps", note)) {
      assertThatThrownBy(() -> readText(text, createColumnOptions(null)), text)
          .hasMessageContaining("rate_unit");
    }
  }

  /** These words are a multiplier or a unit, whatever the header and other notes state. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "in lakh",
        "in Tausend",
        "Angaben in Tsd.",
        "Load (en milliers)",
        "values in myriads",
        "unit: grand",
        "万",
        "per node",
        "requests per second per node",
        "as per the forecast"
      })
  void refusesANoteWithAnUnknownScaleUnlessRateUnitIsSet(String note) throws IOException {
    List<String> texts = new ArrayList<>(listFilesWithNote("rps", note));
    texts.add("%s\ns,load\n0,900.5 req/s\n60,45200 req/s\n".formatted(note));
    texts.add("requests per second\n%s\ns,rate\n0,900.5\n60,45200\n".formatted(note));

    for (String text : texts) {
      assertThatThrownBy(() -> readText(text, createColumnOptions(null)), text)
          .hasMessageContainingAll(note, "rate_unit", "rate_factor");
      assertThat(readText(text, createColumnOptions(RateUnit.PER_SECOND))).isEqualTo(EXPECTED_ROWS);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(rate(http_requests_total[5m]))",
        "total requests per second",
        "sum by (job) (irate(http_requests_total{code=200}[$__rate_interval]))",
        "Exported 2027-01-08 18:00",
        "Forecast for 8 January 2027",
        "Evening release",
        "Ticket sale in Berlin",
        "Evening release in requests per second",
        "with an increase (forecast)",
        "hits/s",
        "Daily export of GET /api/m",
        "dates are d/m/y",
        "gateway-3 in us-east-1",
        "host_name {job=gateway}"
      })
  void ignoresANoteThatDoesNotContradictTheHeader(String note) throws IOException {
    for (String text : listFilesWithNote("rps", note)) {
      assertThat(readText(text, createColumnOptions(null))).as(text).isEqualTo(EXPECTED_ROWS);
    }
  }

  /** The reader needs to know neither the language nor the words around a number. */
  @RepeatedTest(50)
  void refusesAnyNoteWithANumber(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    List<String> frames = List.of("f(x[%s])", "g (x %s)", "key=%s", "x:%s!y", "wort %s mot", "*%s");
    List<String> units = List.of("", "s", "m", " min", "Minutes", "e3", ".5", " lakh", "000", "k");
    String number = random.nextInt(1, 400) + units.get(random.nextInt(units.size()));

    refusesAnotherUnitOrMultiplierInAnyNote(
        frames.get(random.nextInt(frames.size())).formatted(number));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rps", "rate"})
  void skipsAColumnOfRemarksUnlessOneStatesAScale(String header) throws IOException {
    String format = "s,%s,Remarks\n0,900.5,TV spot 2 ends\n60,45200,%s\n";

    for (String remark : List.of("doors open for 5 minutes", "in progress")) {
      assertThat(readText(format.formatted(header, remark), INFERRED)).isEqualTo(EXPECTED_ROWS);
    }
    for (String remark : List.of("in thousands", "in lakh", "req/min")) {
      assertThatThrownBy(() -> readText(format.formatted(header, remark), INFERRED))
          .hasMessageContainingAll(remark, "rate_unit");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Requests per minute", "Searches per minute", "hits/min", "rpm"})
  void refusesARateUnitThatContradictsTheHeader(String header) throws IOException {
    String text = "Release 2027\ns,%s\n0,54030\n60,2712000\n".formatted(header);

    assertThatThrownBy(() -> readText(text, createColumnOptions(RateUnit.PER_SECOND)))
        .hasMessageContainingAll("rate_unit is per_second", header, "means per_minute");
    assertThat(readText(text, createColumnOptions(RateUnit.PER_MINUTE))).isEqualTo(EXPECTED_ROWS);
    assertThat(readText(text, createColumnOptions(RateUnit.PER_ROW))).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void suggestsTheUnitOfTheHeader() {
    assertThatThrownBy(() -> readText("Release 2027\ns,Requests per minute\n0,1\n60,2\n", INFERRED))
        .hasMessageContaining("per_minute")
        .hasMessageNotContaining("per_second");
  }

  @Test
  void listsEverySkippedRow() throws IOException {
    String text = "Forecast,\n\ns,rps\n0,1\n# restart\n5,\nlater,\n10,2\nTotal,3\n";

    assertThat(readContents(text, createColumnOptions(RateUnit.PER_SECOND)).skippedRows())
        .containsExactly(
            entry(1L, "Forecast"),
            entry(5L, "# restart"),
            entry(6L, "5"),
            entry(7L, "later"),
            entry(9L, "Total, 3"));
  }

  @Test
  void refusesATimeThatASpreadsheetReplacedByHashes() {
    assertThat(catchThrowable(() -> readText("########\ns,rps\n0,9\n########,45\n9,9\n", INFERRED)))
        .hasMessageContainingAll("row 4", "widen the column");
  }

  @Test
  void takesAConstantNumberBelowAHeaderForASeries() throws IOException {
    String text = "s,rate,limit\n0,900.5,1000\n60,45200,1000\n";

    assertThat(readText(text, createColumnOptions(null))).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void rateUnitOverridesANote() throws IOException {
    for (String text : listFilesWithNote("rate", "1400 trains per day")) {
      assertThat(readText(text, createColumnOptions(RateUnit.PER_SECOND))).isEqualTo(EXPECTED_ROWS);
    }
  }

  private static RateCsv.Options createColumnOptions(RateUnit unit) {
    return new RateCsv.Options(null, "2", null, unit, null, 100);
  }

  private static List<String> listFilesWithNote(String header, String note) {
    return Stream.of(
            "# %s\ns,rate\n0,900.5\n60,45200\n",
            "%s\ns,rate\n0,900.5\n60,45200\n",
            "s,rate\n0,900.5\n60,45200\n#%s\n",
            "s,rate,note\n0,900.5,%s\n60,45200,\n",
            "s,rate,unit\n0,900.5,%1$s\n60,45200,%1$s\n")
        .map(format -> format.replace("rate", header).formatted(note))
        .toList();
  }

  @Test
  void optionsResolveEveryAmbiguity() throws IOException {
    String text = "start;eu;us\n01/02/2027 23:59;900,500;7\n02/02/2027 00:00;45.200;8\n";

    assertThat(
            readText(
                text,
                new RateCsv.Options("1", "EU", "dd/MM/yyyy HH:mm", RateUnit.PER_SECOND, ',', 100)))
        .isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void dividesCountsByTheLengthOfTheirBucket() throws IOException {
    RateCsv.Options options =
        new RateCsv.Options(null, null, "yyyyMMddHHmmss", RateUnit.PER_ROW, null, 100);
    String text = "time,count\n20270108185900,54030\n20270108190000,2712000\n";

    assertThat(readText(text, options)).isEqualTo(EXPECTED_ROWS);
    assertThatThrownBy(() -> readText(text + "20270108190500,7\n", options))
        .hasMessageContaining("is not 60s from the row above");
    assertThatThrownBy(() -> readText(text + "20270108190100,7 rpm\n", options))
        .hasMessageContaining("has another unit");
  }

  @Test
  void appliesMultiplierOfHeaderToStatedUnit() throws IOException {
    RateCsv.Options options = new RateCsv.Options(null, null, null, RateUnit.PER_ROW, null, 100);
    assertThat(readText("s,Searches (thousands)\n0,54.03\n60,2712\n", options))
        .isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void timeCountsFromTheFirstRowEvenIfItHasNoRate() throws IOException {
    assertThat(readText("s,rate\n10,\n15,1\n20,2\n", INFERRED))
        .containsExactly(
            new RateCsv.Row(Duration.ofSeconds(5), 1), new RateCsv.Row(Duration.ofSeconds(10), 2));
  }

  @Test
  void refusesTooManyRows() {
    assertThatThrownBy(() -> readText("0,1\n".repeat(200), INFERRED))
        .hasMessageContaining("at most 100 rows");
  }

  @Test
  void mutatedFileIsRefusedOrGivesAscendingTimesAndValidRates() throws IOException {
    String alphabet = "0123456789.,;:-+eEKT\" \n\t/";
    List<String> samples =
        List.of(
            "Time,Rate\n2027-01-08 18:00:00,900.5\n2027-01-08 18:01:00,4K\n",
            "s;rps\n0;1,5\n60;2\n90;3\n");
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int trial = 0; trial < 1500; trial++) {
      StringBuilder text = new StringBuilder(samples.get(trial % 2));
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int position = random.nextInt(text.length());
        String inserted = String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
        text.replace(
            position,
            position + random.nextInt(2),
            inserted.repeat(random.nextInt(8) == 0 ? 19 : 1));
      }
      try {
        List<RateCsv.Row> rows = readText(text.toString(), INFERRED);
        assertThat(rows)
            .extracting(RateCsv.Row::elapsed)
            .allMatch(elapsed -> !elapsed.isNegative())
            .isSorted()
            .doesNotHaveDuplicates();
        assertThat(rows).allMatch(row -> row.rate() >= 0 && Double.isFinite(row.rate()));
        acceptedCount++;
      } catch (RateCsvException e) {
        assertThat(e.getMessage()).as(text.toString()).containsPattern("row|column|CSV");
      }
    }
    assertThat(acceptedCount).isGreaterThan(100);
  }
}

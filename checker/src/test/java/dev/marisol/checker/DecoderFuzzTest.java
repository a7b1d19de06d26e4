package dev.marisol.checker;

import static dev.marisol.checker.history.Attempt.NO_SEAT;
import static dev.marisol.checker.history.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.events.RunDescription.Population;
import dev.marisol.checker.events.RunDescription.Step;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.JourneyEnd;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.Sender;
import dev.marisol.checker.result.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files give an invalid run or a format error, and never another exception or a hang. */
@Tag("slow")
class DecoderFuzzTest extends RunTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 250);
  private static final int FIRST_RECORD_OFFSET = 16;
  private static final List<String> JSON_VALUES =
      List.of(
          "null",
          "-1",
          "0",
          "1e999",
          "99999999999999999999",
          "2147483647",
          "[]",
          "{}",
          "\"\"",
          "[null]",
          "true");

  private final Random random = new Random(1);

  @BeforeEach
  void writeShortRun() throws IOException {
    run.readsPerSecond = 1;
    run.lastSampleMillis = 0;
    run.addSale(15_000, 1);
    run.addFinalBookings(1);
    run.addAcceptedRead(16_000, 100, 1);
    run.addFailedRead(17_000, 10, Outcome.SHED);
    run.addBooking(18_000, Outcome.SOLD_OUT, NO_SEAT);
    run.addWrite(writer -> writer.writeAdvertisedCapacity(SECOND, 100));
    run.addFault(FaultType.RESTART, 15_000, 20_000, 3);
    run.addFault(FaultType.DELAY, 15_000, 20_000, 0, 4);
    run.addEvent(new Event.HostStall(SECOND, SECOND));
    run.addEvent(new Event.HostSample(SECOND, 0.5, 1L << 30));
    run.addEvent(new Event.ProcessSample(SECOND, 0, 0, 1, 1));
    run.writeFiles();
    assertThat(RunChecker.checkRun(List.of(directory)).verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void detectsEveryBitFlipInHistory() throws IOException {
    Path file = directory.resolve("riders-0.history");
    byte[] original = Files.readAllBytes(file);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] damaged = original.clone();
      damaged[iteration % damaged.length] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, damaged);
      assertThat(RunChecker.checkRun(List.of(directory)).verdict()).isEqualTo(Verdict.INVALID);
    }
  }

  @Test
  void decodesOrRejectsRandomJourneyRecords(@TempDir Path journeyDirectory) throws IOException {
    directory = journeyDirectory;
    run = new RunBuilder(directory);
    run.readsPerSecond = 0;
    run.lastSampleMillis = 0;
    List<Step> steps = List.of(new Step("availability", 1), new Step("availability", 1));
    run.populations = List.of(new Population("people", false, SECOND, true, 3, steps));
    for (long second = 0; second < 40; second += 2) {
      long id = second;
      run.addWrite(1000 * id, writer -> writer.writeJourneyStart(id, 0, id * SECOND));
      for (int step = 0; step < 2; step++) {
        run.addRequest(1000 * id)
            .setSender(new Sender(0, id, step, false, false, false))
            .addRead(1000 * id, 1000 * id + 1, Outcome.AVAILABILITY, 0);
      }
      run.addWrite(
          1000 * id + 1, writer -> writer.writeJourneyEnd(id, id * SECOND, JourneyEnd.FINISHED));
    }
    run.addFault(FaultType.SURGE, 15_000, 16_000);
    assertThat(run.checkRun().verdict()).isEqualTo(Verdict.RECOVERED);

    decodesOrRejectsRandomRecordsWithValidChecksum();
  }

  @Test
  void decodesOrRejectsRandomRecordsWithValidChecksum() throws IOException {
    Path file = directory.resolve("riders-0.history");
    byte[] original = Files.readAllBytes(file);
    int invalidCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] damaged = original.clone();
      for (int count = random.nextInt(4); count >= 0; count--) {
        damaged[random.nextInt(FIRST_RECORD_OFFSET, damaged.length)] = (byte) random.nextInt();
      }
      CRC32C checksum = new CRC32C();
      checksum.update(damaged, FIRST_RECORD_OFFSET, damaged.length - FIRST_RECORD_OFFSET);
      ByteBuffer.wrap(damaged)
          .putInt(FIRST_RECORD_OFFSET - Integer.BYTES, (int) checksum.getValue());
      Files.write(file, damaged);
      run.writeEventLog();
      invalidCount += RunChecker.checkRun(List.of(directory)).verdict() == Verdict.INVALID ? 1 : 0;
    }
    assertThat(invalidCount).isBetween(ITERATION_COUNT / 2, ITERATION_COUNT - 1);
  }

  @Test
  void detectsBitFlipsAndEveryMissingLineInEventLog() throws IOException {
    Path file = directory.resolve("events-0.jsonl");
    byte[] original = Files.readAllBytes(file);
    List<String> lines = Files.readAllLines(file);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] damaged = original.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, damaged);
      assertThat(findRejection()).contains("events-0.jsonl");
    }
    for (String missingLine : lines) {
      Files.write(file, lines.stream().filter(line -> !line.equals(missingLine)).toList());
      assertThat(findRejection()).contains("events-0.jsonl");
    }
  }

  private String findRejection() throws IOException {
    try {
      return RunChecker.checkRun(List.of(directory)).invalidReasons().toString();
    } catch (HistoryFormatException e) {
      return e.getMessage();
    }
  }

  private static String addChecksums(String log) {
    CRC32C checksum = new CRC32C();
    StringBuilder result = new StringBuilder();
    for (String line : log.lines().toList()) {
      String fields = line.substring(0, line.length() - 1);
      checksum.update(fields.getBytes(StandardCharsets.UTF_8));
      result.append("%s,\"crc\":\"%08x\"}\n".formatted(fields, checksum.getValue()));
    }
    return result.toString();
  }

  @Test
  void decodesOrRejectsEventLogWithReplacedValues() throws IOException {
    Path file = directory.resolve("events-0.jsonl");
    String original = Files.readString(file).replaceAll(",\"crc\":\"\\w+\"", "");
    List<MatchResult> values =
        Pattern.compile("(?<=:)(\\[[^\\]]*]|[^,}{\\[]+)").matcher(original).results().toList();
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 2 * ITERATION_COUNT; iteration++) {
      MatchResult value = values.get(random.nextInt(values.size()));
      String replacement = JSON_VALUES.get(random.nextInt(JSON_VALUES.size()));
      Files.writeString(
          file,
          addChecksums(
              original.substring(0, value.start())
                  + replacement
                  + original.substring(value.end())));
      try {
        rejectedCount +=
            RunChecker.checkRun(List.of(directory)).verdict() == Verdict.INVALID ? 1 : 0;
      } catch (HistoryFormatException e) {
        assertThat(e).hasMessageContaining("events-0.jsonl");
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(ITERATION_COUNT, 2 * ITERATION_COUNT - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{\"format_version\":3}",
        "{\"format_version\":99}",
        "\0\0\0\1{"
      })
  void refusesEventLogWithoutSupportedHeader(String content) throws IOException {
    Files.writeString(directory.resolve("events-0.jsonl"), content);
    assertThatThrownBy(() -> RunChecker.checkRun(List.of(directory)))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("events-0.jsonl");
  }
}

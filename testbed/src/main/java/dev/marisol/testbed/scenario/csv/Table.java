package dev.marisol.testbed.scenario.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * The data rows of a CSV file, all as wide as {@code header}, which is the row above them. Anything
 * above that, such as a title or Excel's {@code sep=} line, is in {@code titleCells}. Rows that
 * start with {@code #} are in {@code commentCells}.
 */
record Table(
    List<Cell> titleCells, List<Cell> commentCells, List<Cell> headerCells, List<List<Cell>> rows) {
  private static final long MAX_BYTES = 16 << 20;
  private static final int MAX_COLUMNS = 200;

  /** Starts with a digit, or with a month's name and a day. */
  private static final Pattern NUMERIC =
      Pattern.compile("(?s)([-+]?[.,]?|\\p{L}{3,9}\\.? )[0-9].*");

  /** Starts with {@code #}, but is not a spreadsheet's error value such as {@code #DIV/0!}. */
  private static final Pattern COMMENT = Pattern.compile("#(?!N/A$|[A-Z/0]+[!?]$)");

  /** What a spreadsheet shows for a value that is wider than its column. */
  private static final Pattern OVERFLOW = Pattern.compile("#{3,}");

  private static final Pattern PLAIN_NUMBER = Pattern.compile("[-+0-9.,' ]+%?");

  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[a-z])(?=[A-Z])|[-_.,()\\[\\] ]+");

  static Table read(Path file, int maxRows) throws IOException {
    if (!Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
      throw new IOException(file + " is not a regular file of at most " + MAX_BYTES + " bytes");
    }
    String text;
    try (UnicodeReader reader = new UnicodeReader(Files.newInputStream(file))) {
      text = IOUtils.toString(reader);
    }
    List<Cell> commentCells = new ArrayList<>();
    List<List<Cell>> rows = splitRows(text, findDelimiter(text), maxRows, commentCells);
    int firstDataIndex = findFirstDataRow(rows);
    int width = rows.get(firstDataIndex).size();
    boolean hasHeader = firstDataIndex > 0 && rows.get(firstDataIndex - 1).size() > 1;
    List<Cell> header =
        hasHeader ? rows.get(firstDataIndex - 1) : Collections.nCopies(width, new Cell(0, ""));
    return new Table(
        rows.subList(0, firstDataIndex - (hasHeader ? 1 : 0)).stream()
            .flatMap(List::stream)
            .toList(),
        commentCells,
        header,
        rows.subList(firstDataIndex, rows.size()).stream()
            .map(row -> fitToWidth(row, header.size()))
            .toList());
  }

  /** Returns the words of a header in lower case: {@code elapsedMs} is {@code elapsed ms}. */
  static String splitWords(String header) {
    return WORD_BOUNDARY.matcher(header).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
  }

  static boolean isNumeric(Cell cell) {
    return NUMERIC.matcher(cell.text()).matches();
  }

  List<String> header() {
    return headerCells.stream().map(Cell::text).toList();
  }

  /** Returns whether {@code cell} starts with a number, and so is not a date such as Jan 8. */
  static boolean isValue(Cell cell) {
    return isNumeric(cell) && !Character.isLetter(cell.text().charAt(0));
  }

  /** Returns this table with only {@code dataRows}. */
  Table withRows(List<List<Cell>> dataRows) {
    return new Table(titleCells, commentCells, headerCells, dataRows);
  }

  /**
   * Returns the first cell with each text that may describe the rates: titles, comments, {@code
   * otherCells}, and the header and the one text of a column that holds no times and no series.
   */
  List<Cell> listNotes(int timeIndex, int rateIndex, Stream<Cell> otherCells) {
    Stream<Cell> columnNotes =
        streamOtherColumns(timeIndex, rateIndex)
            .flatMap(
                index ->
                    Stream.concat(
                        isSeries(index) ? Stream.empty() : Stream.of(headerCells.get(index)),
                        listTexts(index).size() > 1 ? Stream.empty() : listTexts(index).stream()));
    return listDistinct(
        Stream.of(titleCells.stream(), commentCells.stream(), otherCells, columnNotes)
            .flatMap(cells -> cells));
  }

  /**
   * Returns the texts of each column that has several, and so describes rows and not the series.
   */
  List<Cell> listRowRemarks(int timeIndex, int rateIndex) {
    return streamOtherColumns(timeIndex, rateIndex)
        .map(this::listTexts)
        .filter(texts -> texts.size() > 1)
        .flatMap(List::stream)
        .toList();
  }

  private Stream<Integer> streamOtherColumns(int timeIndex, int rateIndex) {
    return IntStream.range(0, headerCells.size())
        .filter(index -> index != timeIndex && index != rateIndex)
        .boxed();
  }

  /** The header and the units of another series describe only that series, so it has few texts. */
  private List<Cell> listTexts(int index) {
    boolean isSeries = isSeries(index);
    return listDistinct(
        rows.stream()
            .map(row -> row.get(index))
            .filter(cell -> !RateColumn.isMissing(cell) && !(isSeries && isValue(cell))));
  }

  /**
   * A text such as {@code 1/min} looks like a value, but a series varies, or has plain numbers
   * below a header.
   */
  private boolean isSeries(int index) {
    List<String> values =
        rows.stream()
            .map(row -> row.get(index))
            .filter(Table::isValue)
            .map(Cell::text)
            .distinct()
            .toList();
    return values.size() > 1
        || (values.size() == 1
            && !headerCells.get(index).text().isEmpty()
            && PLAIN_NUMBER.matcher(values.get(0)).matches());
  }

  private static List<Cell> listDistinct(Stream<Cell> cells) {
    Map<String, Cell> cellsByText = new LinkedHashMap<>();
    cells.forEach(cell -> cellsByText.putIfAbsent(cell.text(), cell));
    return List.copyOf(cellsByText.values());
  }

  List<Integer> listFilledColumns() {
    return IntStream.range(0, headerCells.size())
        .filter(index -> rows.stream().anyMatch(row -> !row.get(index).text().isEmpty()))
        .boxed()
        .toList();
  }

  /** Finds a column by its header, or by its number counting from 1. */
  int findColumn(String name, String option) {
    List<String> header = header();
    return IntStream.range(0, header.size())
        .filter(index -> header.get(index).equalsIgnoreCase(name) || name.equals("" + (index + 1)))
        .findFirst()
        .orElseThrow(
            () ->
                new RateCsvException(
                    "workload.rate_csv.%s must be one of %s or a number from 1 to %d, got \"%s\""
                        .formatted(option, header, header.size(), name)));
  }

  /** Data is the block of rows that are numeric in the column of the last row's first number. */
  private static int findFirstDataRow(List<List<Cell>> rows) {
    List<Integer> completeRows =
        IntStream.range(0, rows.size())
            .filter(index -> rows.get(index).stream().filter(Table::isNumeric).count() >= 2)
            .boxed()
            .toList();
    if (completeRows.isEmpty()) {
      throw new RateCsvException("no row has both a time and a rate");
    }
    List<Cell> lastRow = rows.get(completeRows.get(completeRows.size() - 1));
    int column = (int) lastRow.stream().takeWhile(cell -> !isNumeric(cell)).count();
    IntPredicate isData =
        index ->
            rows.get(index).size() > Math.max(1, column) && isNumeric(rows.get(index).get(column));
    int firstIndex = completeRows.stream().filter(isData::test).findFirst().orElseThrow();
    while (firstIndex > 0 && isData.test(firstIndex - 1)) {
      firstIndex--;
    }
    return includeDamagedRows(rows, firstIndex);
  }

  /**
   * Returns the index below a complete header if only partly numeric rows lie between it and {@code
   * firstDataIndex}. They are data with a bad cell, which must be reported and not taken as a
   * header.
   */
  private static int includeDamagedRows(List<List<Cell>> rows, int firstDataIndex) {
    int index = firstDataIndex;
    while (index > 0 && rows.get(index - 1).stream().anyMatch(Table::isNumeric)) {
      index--;
    }
    boolean isBelowHeader =
        index > 0
            && countFilledCells(rows.get(index - 1))
                >= Math.max(2, countFilledCells(rows.get(firstDataIndex)));
    return isBelowHeader ? index : firstDataIndex;
  }

  /** A row without such a cell, such as a line of dashes, is as good as empty. */
  private static boolean hasLetterOrDigit(Cell cell) {
    return cell.text().codePoints().anyMatch(Character::isLetterOrDigit);
  }

  private static long countFilledCells(List<Cell> row) {
    return row.stream().filter(cell -> !cell.text().isEmpty()).count();
  }

  /** A comma is the last choice, because it is also a decimal and a thousands separator. */
  private static char findDelimiter(String text) {
    List<String> lines =
        text.replaceAll("\"[^\"]*\"", "").lines().filter(line -> !line.isBlank()).toList();
    return Stream.of('\t', ';', '|')
        .filter(
            delimiter ->
                2 * lines.stream().filter(line -> line.indexOf(delimiter) >= 0).count()
                    > lines.size())
        .findFirst()
        .orElse(',');
  }

  private static List<List<Cell>> splitRows(
      String text, char delimiter, int maxRows, List<Cell> commentCells) throws IOException {
    CSVFormat format =
        CSVFormat.EXCEL
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setLenientEof(false)
            .get();
    List<List<Cell>> rows = new ArrayList<>();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        if (rows.size() > maxRows || record.size() > MAX_COLUMNS) {
          throw new RateCsvException(
              "row %d: a file must have at most %d rows and %d columns"
                  .formatted(record.getRecordNumber(), maxRows, MAX_COLUMNS));
        }
        List<Cell> row =
            record.stream()
                .map(
                    cell -> new Cell(record.getRecordNumber(), cell.replaceAll("\\h", " ").strip()))
                .toList();
        if (OVERFLOW.matcher(row.get(0).text()).matches()
            && row.stream().anyMatch(Table::isNumeric)) {
          throw new RateCsvException(
              row.get(0), "hides a value; widen the column in the spreadsheet and export it again");
        }
        if (COMMENT.matcher(row.get(0).text()).lookingAt()) {
          commentCells.addAll(row);
        } else if (row.stream().anyMatch(Table::hasLetterOrDigit)) {
          rows.add(row);
        }
      }
    } catch (UncheckedIOException e) {
      throw new RateCsvException("invalid CSV: " + e.getMessage());
    }
    return rows;
  }

  private static List<Cell> fitToWidth(List<Cell> row, int width) {
    for (Cell surplus : row.subList(Math.min(width, row.size()), row.size())) {
      if (!surplus.text().isEmpty()) {
        throw new RateCsvException(
            surplus,
            "is beyond the " + width + " columns; quote numbers that contain the delimiter");
      }
    }
    Cell empty = new Cell(row.get(0).rowNumber(), "");
    return IntStream.range(0, width).mapToObj(i -> i < row.size() ? row.get(i) : empty).toList();
  }
}

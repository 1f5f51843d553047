package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The field that each column of a CSV input holds.
 *
 * <p>Rows of different inputs interleave in a partition, so each row that is not simply the
 * record's components in their order carries a prefix: the byte FF, which no text contains; 01 if
 * fields are padded with spaces, and otherwise 00; for each column, its field's index plus 1, or FF
 * if it has none; and 00. The row itself is unchanged, so a dead letter shows what was sent.
 */
public final class CsvColumns {
  private static final byte[] MARKER = {(byte) 0xFF, 0};
  private static final byte UNUSED_COLUMN = (byte) 0xFF;
  private static final int LETTER_BITS = ((1 << 26) - 1) << 1;

  private final SourceFormat format;
  private final List<String> requiredNames;
  private final Set<String> headerNames;
  private final byte[] prefix;

  /** The letters of {@link #requiredNames}; few rows of data have them all. */
  private final int requiredLetters;

  private CsvColumns(SourceFormat format, List<String> header, byte[] prefix) {
    headerNames = header.stream().map(CsvColumns::normalizeName).collect(Collectors.toSet());
    this.format = format;
    this.prefix = prefix;
    List<FieldSpec> required =
        format.fields().stream().filter(field -> !field.isOptional()).toList();
    requiredNames =
        (required.size() > 1 ? required : format.fields())
            .stream().map(field -> normalizeName(field.name())).toList();
    requiredLetters = collectLetters(Text.of(String.join("", requiredNames)));
  }

  /**
   * Matches a header's names with the fields; if none is equal, then regardless of letter case,
   * spaces, hyphens and underscores. Other columns are ignored.
   *
   * @throws InvalidRecordException unless each field has one column, or is optional and has none
   */
  public static CsvColumns parseHeader(SourceFormat format, Text header) {
    List<String> names = readNames(format, header);
    byte[] prefix = Arrays.copyOf(MARKER, MARKER.length + names.size() + 1);
    Arrays.fill(prefix, MARKER.length, prefix.length - 1, UNUSED_COLUMN);
    List<FieldSpec> fields = format.fields();
    List<String> fieldNames = format.listFieldNames();
    List<String> inexactNames =
        names.stream().map(name -> fieldNames.contains(name) ? "" : normalizeName(name)).toList();
    boolean isPadded = hasPadding(header, format.delimiter());
    prefix[1] = (byte) (isPadded ? 1 : 0);
    boolean isDeclaredOrder = names.size() == fields.size();
    boolean hasKnownColumn = false;
    for (int index = 0; index < fields.size(); index++) {
      String name = fieldNames.get(index);
      int column =
          names.contains(name)
              ? findColumn(names, name, name)
              : findColumn(inexactNames, normalizeName(name), name);
      if (column >= 0 && prefix[MARKER.length + column] == UNUSED_COLUMN) {
        prefix[MARKER.length + column] = (byte) (index + 1);
        hasKnownColumn = true;
      } else if (column >= 0 || !fields.get(index).isOptional()) {
        throw createMissingColumnError(format, header, name);
      }
      isDeclaredOrder &= column == index;
    }
    if (!hasKnownColumn) {
      throw createMissingColumnError(format, header, fieldNames.get(0));
    }
    return new CsvColumns(format, names, isDeclaredOrder && !isPadded ? new byte[0] : prefix);
  }

  /**
   * Returns the columns of an input without a header.
   *
   * @throws InvalidRecordException if its first row is a header that shows another column order
   */
  public static CsvColumns requireDeclaredOrder(SourceFormat format, Text firstRow) {
    List<String> expected =
        format.listFieldNames().stream().map(CsvColumns::normalizeName).toList();
    List<String> names = readNormalizedNames(format, firstRow);
    if (names.containsAll(expected) && !names.equals(expected)) {
      throw InvalidRecordException.ofValue(
          firstRow,
          "is a header, but rows without one were expected, with the columns "
              + format.listFieldNames());
    }
    return new CsvColumns(format, List.of(), new byte[0]);
  }

  /**
   * Returns whether a later row is a header, as where files with different column orders were
   * concatenated. It must name all required fields, and at least two, and either have the names of
   * the previous header or be invalid as data.
   */
  public boolean isHeader(Text row) {
    if (requiredNames.size() < 2 || (requiredLetters & ~collectLetters(row)) != 0) {
      return false;
    }
    Set<String> names = Set.copyOf(readNormalizedNames(format, row));
    return names.containsAll(requiredNames)
        && (names.equals(headerNames)
            || format.createParser().findError(addPrefix(row)).isPresent());
  }

  /** Returns the record to send for a row of this input. */
  public Text addPrefix(Text row) {
    if (prefix.length == 0) {
      return row;
    }
    byte[] record = Arrays.copyOf(prefix, prefix.length + row.getLength());
    System.arraycopy(row.getArray(), row.getOffset(), record, prefix.length, row.getLength());
    return Text.wrap(record, 0, record.length);
  }

  /** Returns the row of a record. */
  static Text removePrefix(Text record) {
    int length = record.getLength();
    if (length > MARKER.length && record.getByte(0) == MARKER[0] && (record.getByte(1) & ~1) == 0) {
      for (int index = MARKER.length + 1; index < length; index++) {
        if (record.getByte(index) == 0) {
          return record.slice(index + 1, length);
        }
      }
    }
    return record;
  }

  /** Returns whether the prefix before {@code row} says that spaces around fields are padding. */
  static boolean isPadded(Text record, Text row) {
    return record.getLength() > row.getLength() && record.getByte(1) == 1;
  }

  /** Returns how many columns the prefix before {@code row} describes, or 0 if there is none. */
  static int countPrefixColumns(Text record, Text row) {
    return Math.max(0, record.getLength() - row.getLength() - MARKER.length - 1);
  }

  /** Returns the field of a column of a record with a prefix, or an index above all fields'. */
  static int getFieldIndex(Text record, int column) {
    return Byte.toUnsignedInt(record.getByte(MARKER.length + column)) - 1;
  }

  /** Spaces beside a header's delimiters show that those in its rows are not data either. */
  private static boolean hasPadding(Text header, int delimiter) {
    String unquoted = header.toString().replaceAll("\"[^\"]*\"", "\"");
    return unquoted.contains((char) delimiter + " ") || unquoted.contains(" " + (char) delimiter);
  }

  /** Returns a bit for each ASCII letter that occurs in either case. */
  private static int collectLetters(Text text) {
    byte[] array = text.getArray();
    int letters = 0;
    for (int index = text.getOffset(); index < text.getOffset() + text.getLength(); index++) {
      letters |= ((array[index] >> 6) & 1) << array[index];
    }
    return letters & LETTER_BITS;
  }

  private static List<String> readNormalizedNames(SourceFormat format, Text row) {
    try {
      List<String> names = readNames(format, row);
      names.replaceAll(CsvColumns::normalizeName);
      return names;
    } catch (InvalidRecordException e) {
      return new ArrayList<>();
    }
  }

  private static List<String> readNames(SourceFormat format, Text header) {
    List<String> names = new ArrayList<>();
    try {
      ScalarParser.requireUtf8(header);
      Text unmarked = Text.of(header.toString().replace("\uFEFF", ""));
      for (CsvScanner scanner = new CsvScanner(unmarked, format.delimiter(), /* isPadded= */ true);
          scanner.hasField(); ) {
        scanner.advanceField();
        names.add(scanner.getField().toString());
      }
    } catch (InvalidRecordException e) {
      throw new InvalidRecordException(
          "in the CSV header with delimiter '%c', %s"
              .formatted(format.delimiter(), e.getMessage()));
    }
    return names;
  }

  private static int findColumn(List<String> names, String name, String fieldName) {
    int column = names.indexOf(name);
    if (column != names.lastIndexOf(name)) {
      throw new InvalidRecordException(
          "columns %d and %d of the CSV header both name the field \"%s\""
              .formatted(column + 1, names.lastIndexOf(name) + 1, fieldName));
    }
    return column;
  }

  private static String normalizeName(String name) {
    return name.strip().replace(" ", "").replace("_", "").replace("-", "").toLowerCase(Locale.ROOT);
  }

  private static InvalidRecordException createMissingColumnError(
      SourceFormat format, Text header, String fieldName) {
    return InvalidRecordException.ofValue(
        header,
        "has no column \"%s\"; the first row must be a header with delimiter '%c' that names %s in any order"
            .formatted(fieldName, format.delimiter(), format.listFieldNames()));
  }
}

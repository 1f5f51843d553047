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

  /** The only ASCII letters that are in the lower case of other characters. */
  private static final int NON_ASCII_LETTER_BITS = 1 << ('i' & 31) | 1 << ('k' & 31);

  private final SourceFormat format;
  private final List<String> requiredNames;
  private final List<String> knownNames;
  private final Set<String> headerNames;
  private final byte[] prefix;

  // The letters of the names; few rows of data have all that a header needs.
  private final int requiredLetters;
  private final int headerLetters;
  private final int[] fieldLetters;

  private CsvColumns(SourceFormat format, List<String> header, byte[] prefix) {
    headerNames = header.stream().map(CsvColumns::normalizeName).collect(Collectors.toSet());
    this.format = format;
    this.prefix = prefix;
    knownNames = format.listFieldNames().stream().map(CsvColumns::normalizeName).toList();
    requiredNames =
        format.fields().stream()
            .filter(field -> !field.isOptional())
            .map(field -> normalizeName(field.name()))
            .toList();
    requiredLetters = collectLetters(Text.of(String.join("", requiredNames)));
    headerLetters = collectLetters(Text.of(String.join("", headerNames)));
    fieldLetters = knownNames.stream().mapToInt(name -> collectLetters(Text.of(name))).toArray();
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
    CsvColumns columns = new CsvColumns(format, List.of(), new byte[0]);
    if (columns.showsOtherOrder(firstRow)) {
      throw InvalidRecordException.ofValue(
          firstRow,
          "is a header, but rows without one were expected, with the columns "
              + format.listFieldNames());
    }
    return columns;
  }

  /** A header may omit or rename fields, while a valid row may have one field's name as a value. */
  private boolean showsOtherOrder(Text row) {
    List<String> names = readNormalizedNames(format, row);
    if (names.containsAll(knownNames)) {
      return !names.equals(knownNames);
    }
    List<String> namedFields = knownNames.stream().filter(names::contains).toList();
    if (namedFields.stream().allMatch(name -> names.indexOf(name) == knownNames.indexOf(name))) {
      return false;
    }
    boolean isInvalid = format.createParser().findError(row).isPresent();
    return names.containsAll(requiredNames)
        ? namedFields.size() > 1 || isInvalid
        : namedFields.size() > 1 && isInvalid;
  }

  /**
   * Returns whether a later row is a header, as where files with different column orders were
   * concatenated. It has at least two columns, and either the names of the previous header, or
   * those of all required fields and at least two. If it then has other text too, it must be
   * invalid as data.
   */
  public boolean isHeader(Text row) {
    if (!hasLettersOfHeader(collectLetters(row))) {
      return false;
    }
    Set<String> names = Set.copyOf(readNormalizedNames(format, row));
    if (names.equals(headerNames)) {
      return names.size() > 1;
    }
    long knownCount = names.stream().filter(knownNames::contains).count();
    return names.containsAll(requiredNames)
        && knownCount > 1
        && (knownCount == names.size()
            || format.createParser().findError(addPrefix(row)).isPresent());
  }

  private boolean hasLettersOfHeader(int rowLetters) {
    if ((requiredLetters & ~rowLetters) != 0) {
      return false;
    }
    int fieldCount = 0;
    for (int letters : fieldLetters) {
      fieldCount += (letters & ~rowLetters) == 0 ? 1 : 0;
    }
    return fieldCount > 1 || (headerLetters & ~rowLetters) == 0;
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

  /** Returns a bit for each ASCII letter that the lower case of {@code text} may have. */
  private static int collectLetters(Text text) {
    byte[] array = text.getArray();
    int letters = 0;
    for (int index = text.getOffset(); index < text.getOffset() + text.getLength(); index++) {
      letters |= array[index] < 0 ? NON_ASCII_LETTER_BITS : (array[index] >> 6) << array[index];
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

package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Locates the members of a JSON object by the {@link JsonLayout} of an earlier line, or else splits
 * it at its colons and commas. That is speculative, but if each part then proves to be a name or a
 * valid value, the parts are the object's members. The scanner reads any member that is unknown,
 * nested, or has a separator in its string.
 */
final class JsonFieldIndex extends FieldIndex {
  /** A record has at most 255 components. */
  private static final int[] ZEROS = new int[255];

  private static final long NULL_WORD = Words.getPartialWord(Text.of("null").getArray(), 0, 4);

  /** A miss counts this much and a hit minus 1, so a layout must fit two thirds of the lines. */
  private static final int MISS_WEIGHT = 2;

  private static final int MAX_MISS_SCORE = 16;

  /** Bounds what lines in random order pay for attempts to find a layout. */
  private static final int LINES_BETWEEN_LAYOUTS = 1024;

  private final JsonParser parser;
  private final QuotedNameTable compactNames;

  /** For lines with a space after each comma and colon. */
  private final QuotedNameTable paddedNames;

  private final SeparatorBitmap separators = new SeparatorBitmap();

  /** The values that the scanner has read. */
  private final @Nullable Object[] scannedValues;

  private boolean hasScannedValues;

  private @Nullable JsonLayout layout;
  private int missScore;
  private int linesUntilLayout;

  /** Whether each range that starts with a quote is known to be a string of plain ASCII. */
  private boolean hasVerifiedStrings;

  JsonFieldIndex(JsonParser parser, List<FieldSpec> fields) {
    super(fields, /* allowsLeadingZeros= */ false);
    this.parser = parser;
    compactNames = new QuotedNameTable(fields, "");
    paddedNames = new QuotedNameTable(fields, " ");
    scannedValues = new Object[fields.size()];
  }

  @Override
  void locateFields(Text line) {
    byte[] bytes = line.getArray();
    int offset = line.getOffset();
    int last = offset + line.getLength() - 1;
    if (last <= offset || bytes[offset] != '{' || bytes[last] != '}') {
      throw createFallback();
    }
    setArray(bytes);
    if (layout == null && --linesUntilLayout < 0) {
      layout = JsonLayout.describeLine(line, parser.getMembers());
      linesUntilLayout = LINES_BETWEEN_LAYOUTS;
      missScore = 0;
    }
    hasVerifiedStrings = layout != null && tryLocateByLayout(layout, offset, last);
    if (hasVerifiedStrings) {
      missScore = Math.max(0, missScore - 1);
      return;
    }
    if (layout != null && (missScore += MISS_WEIGHT) > MAX_MISS_SCORE) {
      layout = null;
    }
    locateBySeparators(line, last);
  }

  /** The line may lack any of the layout's members except the first. */
  private boolean tryLocateByLayout(JsonLayout expected, int offset, int last) {
    byte[] bytes = array;
    if (last > bytes.length - JsonLayout.MAX_OVERRUN_BYTES) {
      return false;
    }
    clearFields();
    int position = offset;
    for (JsonLayout.Member member : expected.members) {
      if (member.isAt(bytes, position, last)) {
        position = locateValue(bytes, position + member.prefixLength, last, member.fieldIndex);
      }
    }
    return position == last;
  }

  /** Returns the end of the value of field {@code index}, or of an unknown member if that is -1. */
  private int locateValue(byte[] bytes, int start, int last, int index) {
    boolean isString = bytes[start] == '"';
    int end =
        isString
            ? JsonScanner.skipPlainAscii(bytes, start + 1, last) + 1
            : JsonLayout.skipBareValue(bytes, start);
    // The conversion of a field validates its bare value.
    if (isString ? bytes[end - 1] != '"' : index < 0 || end == start || bytes[start] == '[') {
      JsonScanner scanner = new JsonScanner(Text.wrap(bytes, start, last - start));
      if (index < 0) {
        scanner.skipValue();
      } else {
        scanValue(scanner, index);
      }
      return scanner.getPosition();
    }
    if (index >= 0) {
      starts[index] = start;
      ends[index] = end;
    }
    return end;
  }

  private void locateBySeparators(Text line, int last) {
    byte[] bytes = array;
    int offset = line.getOffset();
    clearFields();
    separators.markLine(line);
    int afterColon = offset + Long.numberOfTrailingZeros(separators.getBits(offset)) + 1;
    int padding = afterColon < last && bytes[afterColon] == ' ' ? 1 : 0;
    for (int separator = offset; separator < last; ) {
      int end = locateMembers(bytes, separator, separator == offset ? '{' : ',', last, padding);
      if (end == last) {
        return;
      }
      separator =
          end == separator || isMemberStart(end, last)
              ? scanMember(end + 1, last)
              : rescanValue(end, last);
    }
  }

  @Override
  Object readValue(int index) {
    Object scanned = scannedValues[index];
    if (scanned != null) {
      return scanned;
    }
    if (ends[index] == 0
        || (ends[index] - starts[index] == 4
            && Words.getPartialWord(array, starts[index], 4) == NULL_WORD)) {
      if (!fields[index].isOptional()) {
        throw createFallback();
      }
      return Optional.empty();
    }
    JsonScanner scanner =
        new JsonScanner(Text.wrap(array, starts[index], ends[index] - starts[index]));
    Object value = parser.readField(scanner, index);
    scanner.requireEnd();
    return value;
  }

  @Override
  @Nullable Text findPlainText(int index) {
    int start = starts[index] + 1;
    int end = ends[index] - 1;
    return start <= end
            && array[start - 1] == '"'
            && (hasVerifiedStrings
                || (array[end] == '"' && JsonScanner.skipPlainAscii(array, start, end) == end))
        ? Text.wrap(array, start, end - start)
        : null;
  }

  @Override
  @SuppressWarnings("deprecation") // This constructor is right for ASCII.
  String convertPlainText(Text text) {
    return new String(text.getArray(), 0, text.getOffset(), text.getLength());
  }

  private void clearFields() {
    // For a short array, this avoids the loop set-up of Arrays.fill.
    System.arraycopy(ZEROS, 0, ends, 0, ends.length);
    if (hasScannedValues) {
      Arrays.fill(scannedValues, null);
      hasScannedValues = false;
    }
  }

  /** Returns the end of the last value that it could locate, or {@code start}. */
  private int locateMembers(byte[] bytes, int start, int firstSeparator, int last, int padding) {
    QuotedNameTable names = padding == 0 ? compactNames : paddedNames;
    int position = start;
    for (int separator = firstSeparator; position < last; separator = ',') {
      long bits = separators.getBits(position) & ~1L;
      int nameLength = Long.numberOfTrailingZeros(bits) + 1 + padding;
      int end = Math.min(position + Long.numberOfTrailingZeros(bits & (bits - 1)), last);
      int index =
          position + nameLength < end
              ? names.findField(bytes, position, nameLength, separator)
              : -1;
      if (index < 0 || ends[index] != 0) {
        break;
      }
      starts[index] = position + nameLength;
      ends[index] = end;
      position = end;
    }
    return position;
  }

  private boolean isMemberStart(int separator, int last) {
    int quote = separator + (array[separator + 1] == ' ' ? 2 : 1);
    return array[separator] == ',' && quote < last && array[quote] == '"';
  }

  /** Reads the value that was cut short at {@code falseEnd}, and returns as {@link #scanMember}. */
  private int rescanValue(int falseEnd, int last) {
    int index = 0;
    while (ends[index] != falseEnd) {
      index++;
    }
    JsonScanner scanner =
        new JsonScanner(Text.wrap(array, starts[index], last + 1 - starts[index]));
    scanValue(scanner, index);
    return finishMember(scanner);
  }

  /** Returns the index of the comma after the member, or {@code last}. */
  private int scanMember(int start, int last) {
    JsonScanner scanner = new JsonScanner(Text.wrap(array, start, last + 1 - start));
    Text name = scanner.readName();
    int index = parser.getMembers().findField(name);
    if (index >= 0 && ends[index] == 0) {
      scanValue(scanner, index);
    } else if (parser.getMembers().findFieldIgnoringCase(name) < 0) {
      scanner.skipValue();
    } else {
      throw createFallback();
    }
    return finishMember(scanner);
  }

  private void scanValue(JsonScanner scanner, int index) {
    starts[index] = scanner.getPosition();
    ends[index] = scanner.getPosition();
    hasScannedValues = true;
    scannedValues[index] = parser.readField(scanner, index);
  }

  private static int finishMember(JsonScanner scanner) {
    if (!scanner.advanceMember()) {
      scanner.requireEnd();
    }
    return scanner.getPosition() - 1;
  }
}

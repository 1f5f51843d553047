package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Splits a JSON object at its colons and commas. That is speculative, but if each part then proves
 * to be a name or a valid value, the parts are the object's members. The scanner reads any member
 * that is unknown, nested, or has a separator in its string.
 */
final class JsonFieldIndex extends FieldIndex {
  private final JsonParser parser;
  private final QuotedNameTable names;
  private final SeparatorBitmap separators = new SeparatorBitmap();

  /** The values that the scanner has read. */
  private final @Nullable Object[] scannedValues;

  private boolean hasScannedValues;

  JsonFieldIndex(JsonParser parser, List<FieldSpec> fields) {
    super(fields, /* allowsLeadingZeros= */ false);
    this.parser = parser;
    names = new QuotedNameTable(fields);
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
    clearFields();
    separators.markLine(line);
    for (int separator = locateMembers(bytes, offset, last); separator < last; ) {
      separator = locateMembers(bytes, scanMember(separator + 1, last), last);
    }
  }

  @Override
  Object readValue(int index) {
    Object scanned = scannedValues[index];
    if (scanned != null) {
      return scanned;
    }
    if (ends[index] == 0) {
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
            && array[end] == '"'
            && JsonScanner.skipPlainAscii(array, start, end) == end
        ? Text.wrap(array, start, end - start)
        : null;
  }

  private void clearFields() {
    Arrays.fill(ends, 0);
    if (hasScannedValues) {
      Arrays.fill(scannedValues, null);
      hasScannedValues = false;
    }
  }

  /** Returns the separator before the first member that needs the scanner, or {@code last}. */
  private int locateMembers(byte[] bytes, int firstSeparator, int last) {
    int separator = firstSeparator;
    while (separator < last) {
      int start = bytes[separator + 1] == ' ' ? separator + 2 : separator + 1;
      long bits = separators.getBits(start);
      int nameLength = Long.numberOfTrailingZeros(bits) + 1;
      int end = Math.min(start + Long.numberOfTrailingZeros(bits & (bits - 1)), last);
      int valueStart = start + nameLength;
      if (valueStart >= end) {
        break;
      }
      int index = names.findField(bytes, start, nameLength);
      if (index < 0 || ends[index] != 0) {
        break;
      }
      valueStart += bytes[valueStart] == ' ' ? 1 : 0;
      // A member that follows begins with a quote. Anything else shows that this one is cut short.
      if (end < last
          && (bytes[end] != ','
              || (bytes[end + 1] != '"' && !isSpacedName(bytes, end + 1, last)))) {
        break;
      }
      starts[index] = valueStart;
      ends[index] = end;
      separator = end;
    }
    return separator;
  }

  private static boolean isSpacedName(byte[] bytes, int start, int last) {
    return start < last && bytes[start] == ' ' && bytes[start + 1] == '"';
  }

  /** Returns the index of the comma after the member, or {@code last}. */
  private int scanMember(int start, int last) {
    JsonScanner scanner = new JsonScanner(Text.wrap(array, start, last + 1 - start));
    Text name = scanner.readName();
    int index = parser.getMembers().findField(name);
    if (index >= 0 && ends[index] == 0) {
      hasScannedValues = true;
      scannedValues[index] = parser.readField(scanner, index);
      starts[index] = start;
      ends[index] = start;
    } else if (parser.getMembers().findFieldIgnoringCase(name) < 0) {
      scanner.skipValue();
    } else {
      throw createFallback();
    }
    if (!scanner.advanceMember()) {
      scanner.requireEnd();
    }
    return scanner.getPosition() - 1;
  }
}

package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Splits a JSON object at its colons and commas. That is speculative, but if each part then proves
 * to be a name or a valid value, the parts are the object's members. The scanner reads any member
 * that is unknown, nested, or has a comma in its string.
 */
final class JsonFieldIndex extends FieldIndex {
  private final JsonParser parser;
  private final QuotedNameTable names;

  /** The values that the scanner has read. */
  private final @Nullable Object[] scannedValues;

  private boolean hasScannedValues;

  JsonFieldIndex(JsonParser parser, List<FieldSpec> fields) {
    super(fields, /* allowsLeadingZeros= */ false);
    this.parser = parser;
    names = new QuotedNameTable(fields);
    scannedValues = new Object[fields.size()];
  }

  /** Returns one character for each byte. In JDK 17, only a String has a vectorized search. */
  @SuppressWarnings("deprecation") // The constructor with a Charset is too large to be inlined.
  static String copyAsLatin1(Text line) {
    return new String(line.getArray(), 0, line.getOffset(), line.getLength());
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
    String characters = copyAsLatin1(line);
    for (int separator = offset; separator < last; ) {
      int start = bytes[separator + 1] == ' ' ? separator + 2 : separator + 1;
      int comma = characters.indexOf(',', start - offset);
      int colon = offset + characters.indexOf(':', start - offset);
      separator = comma < 0 ? last : offset + comma;
      int index = names.findField(bytes, start, colon);
      if (index < 0 || !tryLocateValue(bytes, index, colon + 1, separator)) {
        separator = scanMember(start, last);
      }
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

  private boolean tryLocateValue(byte[] bytes, int index, int afterColon, int end) {
    int start = bytes[afterColon] == ' ' ? afterColon + 1 : afterColon;
    int first = bytes[start] & 0xFF;
    // Arithmetic, because a branch on the value's type would be mispredicted.
    int unclosedQuote = (((first ^ '"') - 1) >> 31) & (bytes[end - 1] ^ '"');
    if ((unclosedQuote | ends[index]) != 0 || (first | 0x20) == '{' || end <= start) {
      return false;
    }
    starts[index] = start;
    ends[index] = end;
    return true;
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

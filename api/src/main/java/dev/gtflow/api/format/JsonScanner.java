package dev.gtflow.api.format;

import static dev.gtflow.api.codec.Words.LOW_BITS;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.HexFormat;

/** A cursor over the tokens of one line. It accepts exactly RFC 8259, in valid Unicode. */
final class JsonScanner {
  private static final int END = -1;
  private static final int MAX_DEPTH = 128;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  private final byte[] array;
  private final int start;
  private final int end;
  private int position;

  JsonScanner(Text line) {
    array = line.getArray();
    start = line.getOffset();
    end = start + line.getLength();
    position = start;
  }

  static boolean needsEscapes(String text) {
    return text.chars()
        .anyMatch(character -> character < ' ' || character == '"' || character == '\\');
  }

  int getPosition() {
    return position;
  }

  /** Skips whitespace, and returns the position after it. */
  int findToken() {
    peekToken();
    return position;
  }

  /** Consumes the start of an object, and returns whether it has a member. */
  boolean beginObject() {
    requireToken('{', "an object");
    return !tryConsume('}');
  }

  /** Consumes the start of an array, and returns whether it has an element. */
  boolean beginArray() {
    requireToken('[', "an array");
    return !tryConsume(']');
  }

  /** Consumes what follows a member, and returns whether there is another. */
  boolean advanceMember() {
    if (tryConsume(',')) {
      return true;
    }
    requireToken('}', "',' or '}'");
    return false;
  }

  /** Consumes what follows an element, and returns whether there is another. */
  boolean advanceElement() {
    if (tryConsume(',')) {
      return true;
    }
    requireToken(']', "',' or ']'");
    return false;
  }

  Text readName() {
    requireToken('"', "a member name in double quotes");
    Text name = readStringContent();
    requireToken(':', "':'");
    return name;
  }

  Text readString() {
    requireToken('"', "a string");
    return readStringContent();
  }

  Text readNumber() {
    int first = peekToken();
    int numberStart = position;
    if (first == '-') {
      position++;
    }
    if (peekByte() == '0') {
      position++;
    } else {
      skipDigits("a number");
    }
    if (peekByte() == '.') {
      position++;
      skipDigits("a digit");
    }
    if (peekByte() == 'e' || peekByte() == 'E') {
      position++;
      if (peekByte() == '+' || peekByte() == '-') {
        position++;
      }
      skipDigits("a digit");
    }
    return Text.wrap(array, numberStart, position - numberStart);
  }

  boolean readBoolean() {
    boolean value = tryConsumeLiteral("true");
    if (!value && !tryConsumeLiteral("false")) {
      throw createSyntaxError("true or false");
    }
    return value;
  }

  boolean tryConsumeNull() {
    return tryConsumeLiteral("null");
  }

  void skipValue() {
    skipNestedValue(0);
  }

  void requireEnd() {
    if (peekToken() != END) {
      throw createSyntaxError("the end of the line");
    }
  }

  private void skipNestedValue(int depth) {
    if (depth > MAX_DEPTH) {
      throw new InvalidRecordException("nesting exceeds the limit of " + MAX_DEPTH + " levels");
    }
    int token = peekToken();
    if (token == '-' || NumberParser.isDigit(token)) {
      readNumber();
    } else if (token == '"') {
      readString();
    } else if (token == '{') {
      for (boolean hasMember = beginObject(); hasMember; hasMember = advanceMember()) {
        readName();
        skipNestedValue(depth + 1);
      }
    } else if (token == '[') {
      for (boolean hasElement = beginArray(); hasElement; hasElement = advanceElement()) {
        skipNestedValue(depth + 1);
      }
    } else if (!tryConsumeNull() && !tryConsumeLiteral("true") && !tryConsumeLiteral("false")) {
      throw createSyntaxError("a value");
    }
  }

  /** Returns a view of the line, unless the string has escapes. */
  private Text readStringContent() {
    int contentStart = position;
    position = skipPlainAscii(array, position, end);
    if (peekByte() != '"') {
      return readGeneralString(contentStart);
    }
    return Text.wrap(array, contentStart, position++ - contentStart);
  }

  private Text readGeneralString(int contentStart) {
    Text run = readUnescapedRun(contentStart);
    if (array[position++] == '"') {
      return run;
    }
    Encoder content = new Encoder();
    Codecs.TEXT.writeRecord(content, run);
    do {
      Codecs.STRING.writeRecord(content, Character.toString(readEscape()));
      Codecs.TEXT.writeRecord(content, readUnescapedRun(position));
    } while (array[position++] != '"');
    return Text.wrap(content.getArray(), 0, content.getLength());
  }

  /** Moves to the next quote or backslash. */
  private Text readUnescapedRun(int runStart) {
    for (int next = peekByte(); next != '"' && next != '\\'; next = peekByte()) {
      if (next < ' ') {
        throw createSyntaxError(next == END ? "a closing quote" : "an escaped control character");
      }
      position++;
    }
    Text run = Text.wrap(array, runStart, position - runStart);
    ScalarParser.requireUtf8(run);
    return run;
  }

  /** Stops at or before the next quote, backslash, control character or non-ASCII byte. */
  static int skipPlainAscii(byte[] array, int start, int end) {
    int index = start;
    for (; index < end && index <= array.length - Long.BYTES; index += Long.BYTES) {
      long marks = markSpecialBytes(Words.getWord(array, index));
      if (marks != 0) {
        index += Long.numberOfTrailingZeros(marks) >>> 3;
        break;
      }
    }
    return Math.min(index, end);
  }

  /** Sets the high bit of the first byte that is not plain ASCII, and of no earlier one. */
  private static long markSpecialBytes(long word) {
    long quotes = (word ^ ('"' * LOW_BITS)) - LOW_BITS;
    long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
    return (quotes | backslashes | (word - ' ' * LOW_BITS) | word) & Words.HIGH_BITS;
  }

  /** Returns the code point of the escape whose backslash was consumed. */
  private int readEscape() {
    int index = ESCAPES.indexOf(peekByte());
    if (index >= 0) {
      position++;
      return ESCAPED_CHARACTERS.charAt(index);
    }
    char first = readCodeUnit();
    if (!Character.isSurrogate(first)) {
      return first;
    }
    if (peekByte() == '\\') {
      position++;
      char second = peekByte() == 'u' ? readCodeUnit() : 0;
      if (Character.isSurrogatePair(first, second)) {
        return Character.toCodePoint(first, second);
      }
    }
    throw new InvalidRecordException("U+%04X is an unpaired surrogate".formatted((int) first));
  }

  private char readCodeUnit() {
    if (peekByte() != 'u') {
      throw createSyntaxError("an escape");
    }
    position++;
    int value = 0;
    for (int count = 0; count < 4; count++) {
      if (!HexFormat.isHexDigit(peekByte())) {
        throw createSyntaxError("a hexadecimal digit");
      }
      value = (value << 4) | HexFormat.fromHexDigit(array[position++]);
    }
    return (char) value;
  }

  private void skipDigits(String expected) {
    int index = position;
    while (index < end && NumberParser.isDigit(array[index])) {
      index++;
    }
    if (index == position) {
      throw createSyntaxError(expected);
    }
    position = index;
  }

  private boolean tryConsumeLiteral(String literal) {
    if (peekToken() != literal.charAt(0) || end - position < literal.length()) {
      return false;
    }
    for (int index = 1; index < literal.length(); index++) {
      if (array[position + index] != literal.charAt(index)) {
        return false;
      }
    }
    position += literal.length();
    return true;
  }

  private void requireToken(char token, String expected) {
    if (!tryConsume(token)) {
      throw createSyntaxError(expected);
    }
  }

  private boolean tryConsume(char token) {
    if (peekByte() != token && peekToken() != token) {
      return false;
    }
    position++;
    return true;
  }

  /** Skips whitespace and returns the next byte. */
  private int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\t' || next == '\r' || next == '\n')) {
      position++;
      next = peekByte();
    }
    return next;
  }

  private int peekByte() {
    return position < end ? array[position] & 0xFF : END;
  }

  private InvalidRecordException createSyntaxError(String expected) {
    int next = peekByte();
    String actual = next >= ' ' && next <= '~' ? "'" + (char) next + "'" : "0x%02X".formatted(next);
    return new InvalidRecordException(
        "expected %s at byte %s, got %s"
            .formatted(
                expected, position - start + 1, next == END ? "the end of the line" : actual));
  }
}

package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/** Converts the text of a JSON value or a CSV field, once its quotes and escapes are removed. */
final class ScalarParser {
  private ScalarParser() {}

  static Object parseScalar(Text text, FieldSpec field) {
    return switch (field.kind()) {
      case STRING -> field.limits().checkText(text);
      case LONG -> NumberParser.parseLong(text, field);
      case INT -> NumberParser.parseInt(text, field);
      case DOUBLE -> NumberParser.parseDouble(text);
      case BOOLEAN -> parseBoolean(text);
      case ENUM -> findOrdinal(text, field.constants());
      case BYTES -> decodeBase64(text);
      case FLOAT -> ValueParser.parseFloat(text);
      case DECIMAL -> ValueParser.parseDecimal(text);
      case INSTANT -> ValueParser.parseInstant(text);
      case DATE -> ValueParser.parseDate(text);
      case DURATION -> ValueParser.parseDuration(text);
      case UUID -> ValueParser.parseUuid(text);
      case OPTIONAL, LIST, MAP, RECORD, UNION ->
          throw new IllegalStateException(field.kind() + " is not a scalar kind");
    };
  }

  static boolean isAscii(Text text) {
    return Utf8.isAscii(text.getArray(), text.getOffset(), text.getLength());
  }

  static void requireUtf8(Text text) {
    if (isAscii(text)) {
      return;
    }
    String decoded = text.toString();
    int index = Utf8.findUnpairedSurrogate(decoded, 0);
    if (index >= 0) {
      throw new InvalidRecordException(
          "byte 0x%02X is not valid UTF-8".formatted(decoded.charAt(index) & 0xFF));
    }
  }

  private static boolean parseBoolean(Text text) {
    return switch (text.toString().toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw InvalidRecordException.ofValue(text, "is none of true, false, 1 and 0");
    };
  }

  /** Another letter case is accepted where it is unambiguous. */
  private static int findOrdinal(Text text, List<String> constants) {
    String name = text.toString();
    int ordinal = constants.indexOf(name);
    if (ordinal >= 0) {
      return ordinal;
    }
    int matchCount = 0;
    for (int index = 0; index < constants.size(); index++) {
      if (constants.get(index).equalsIgnoreCase(name)) {
        ordinal = index;
        matchCount++;
      }
    }
    if (matchCount != 1) {
      throw InvalidRecordException.ofValue(text, "is none of " + constants);
    }
    return ordinal;
  }

  private static byte[] decodeBase64(Text text) {
    try {
      return Base64.getDecoder().decode(text.toByteArray());
    } catch (IllegalArgumentException e) {
      throw InvalidRecordException.ofValue(text, "is not Base64");
    }
  }
}

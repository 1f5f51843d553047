package dev.gtflow.connectors.postgresql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The text that a PostgreSQL type stores without rounding, truncating or consulting the session's
 * time zone or date style. The server itself refuses text that is invalid or out of range.
 */
record ScalarRule(Predicate<String> condition, String explanation) {
  static final ScalarRule ANY = new ScalarRule(text -> true, "");

  private static final String ROUNDING_REMEDY = "; change its type, or use --allow-rounding";
  private static final String DATE = "\\d{4}-?\\d\\d-?\\d\\d";
  private static final String OFFSET = " ?(Z|UTC|[+-]\\d\\d(:?\\d\\d){0,2})";
  private static final Pattern NON_FINITE = Pattern.compile("(?i)NaN|[+-]?Infinity");
  private static final Pattern RANGE_PUNCTUATION = Pattern.compile("^empty$| *[\\[\\](){}<>,\"] *");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+(\\.0*)?");
  private static final Pattern INTERVAL_QUANTITY =
      Pattern.compile(
          "((?:\\d+\\.?\\d*|\\.\\d+)(?:e[+-]?\\d{1,3})?)\\s*(ms|millis|us|micros|y|dec|c|mil|)");

  /** A length or numeric type modifier includes the size of a value's header. */
  private static final int HEADER_BYTES = 4;

  private static final int INTERVAL_SECOND_BIT = 1 << 28;

  /** Returns the rule of the type with {@code modifier}, which is -1 if the type has none. */
  static ScalarRule forType(String typeName, int modifier, boolean allowsRounding) {
    return switch (typeName) {
      case "float4", "float8", "numeric", "money" ->
          allowsRounding ? ANY : createNumberRule(typeName, modifier);
      case "date" -> createPatternRule(DATE, "it needs an ISO 8601 date without a time");
      case "time", "timetz", "timestamp", "timestamptz" ->
          createTimeRule(typeName, modifier < 0 ? 6 : modifier, allowsRounding);
      // The server would drop excess characters if they are spaces.
      case "varchar", "bpchar" ->
          modifier < 0
              ? ANY
              : new ScalarRule(
                  text -> text.codePointCount(0, text.length()) <= modifier - HEADER_BYTES,
                  "value too long");
      case "interval" -> allowsRounding ? ANY : createIntervalRule(modifier);
      // The server would interpret backslashes in text, and store nested bytes as their Base64.
      case "bytea" -> new ScalarRule(text -> false, "bytea takes only a top-level byte[] field");
      case "point", "line", "lseg", "box", "path", "polygon", "circle" ->
          allowsRounding ? ANY : createNumberRule("float8", -1).applyToBounds();
      // The server would wrap other numbers around.
      case "oid", "xid", "cid" -> createUnsignedRule(Integer.SIZE);
      case "xid8" -> createUnsignedRule(Long.SIZE);
      case "name" -> createByteLimitRule(63);
      case "char" -> createByteLimitRule(1);
      default -> ANY;
    };
  }

  boolean acceptsValue(String text) {
    try {
      return condition.test(text);
    } catch (NumberFormatException e) {
      return NON_FINITE.matcher(text).matches();
    }
  }

  /** Returns the rule of a range of this type. */
  ScalarRule applyToBounds() {
    return new ScalarRule(
        text ->
            RANGE_PUNCTUATION
                .splitAsStream(text)
                .allMatch(bound -> bound.isEmpty() || acceptsValue(bound)),
        explanation);
  }

  private static ScalarRule createNumberRule(String typeName, int modifier) {
    return switch (typeName) {
      case "float4" -> createRoundTripRule(Float::valueOf);
      case "float8" -> createRoundTripRule(Double::valueOf);
      case "money" -> createScaleRule(2);
      // The scale is the signed number in the low 11 bits.
      default -> modifier < 0 ? ANY : createScaleRule(((modifier - HEADER_BYTES) << 21) >> 21);
    };
  }

  /** A fraction such as 0.1 only has to print unchanged, but an integer must also be exact. */
  private static ScalarRule createRoundTripRule(Function<String, Number> parser) {
    return new ScalarRule(
        text -> {
          BigDecimal value = new BigDecimal(text);
          Number stored = parser.apply(text);
          return new BigDecimal(stored.toString()).compareTo(value) == 0
              && (!INTEGER.matcher(text).matches()
                  || new BigDecimal(stored.doubleValue()).compareTo(value) == 0);
        },
        "it would be rounded" + ROUNDING_REMEDY);
  }

  private static ScalarRule createUnsignedRule(int bitCount) {
    return new ScalarRule(
        text -> {
          BigInteger value = new BigInteger(text);
          return value.signum() >= 0 && value.bitLength() <= bitCount;
        },
        "it needs an unsigned integer of " + bitCount + " bits");
  }

  private static boolean fitsScale(BigDecimal value, int scale) {
    return value.scaleByPowerOfTen(scale).stripTrailingZeros().scale() <= 0;
  }

  private static ScalarRule createScaleRule(int scale) {
    return new ScalarRule(
        text -> fitsScale(new BigDecimal(text), scale),
        "it keeps " + scale + " decimal digits" + ROUNDING_REMEDY);
  }

  private static ScalarRule createTimeRule(String typeName, int precision, boolean allowsRounding) {
    boolean hasOffset = typeName.endsWith("tz");
    String fraction = allowsRounding ? "\\d+" : "\\d{0," + precision + "}0*";
    return createPatternRule(
        (typeName.startsWith("timestamp") ? DATE + "[T ]?" : "")
            + "(\\d\\d:\\d\\d(:\\d\\d(\\.%s)?)?)?".formatted(fraction)
            + (hasOffset ? OFFSET : ""),
        "%s needs an ISO 8601 time %s an offset, and keeps %d decimal digits of a second (see --allow-rounding)"
            .formatted(typeName, hasOffset ? "with" : "without", precision));
  }

  /** The modifier has a mask of the fields that are kept, and the precision in its low 16 bits. */
  private static ScalarRule createIntervalRule(int modifier) {
    boolean keepsSeconds = (modifier & INTERVAL_SECOND_BIT) != 0;
    int precision = Math.min(modifier & 0xFFFF, 6);
    return new ScalarRule(
        text ->
            keepsSeconds
                && INTERVAL_QUANTITY
                    .matcher(text.toLowerCase(Locale.ROOT))
                    .results()
                    .allMatch(
                        match ->
                            fitsInterval(
                                new BigDecimal(match.group(1)), match.group(2), precision)),
        "it may be rounded" + ROUNDING_REMEDY);
  }

  private static boolean fitsInterval(BigDecimal quantity, String unitPrefix, int precision) {
    return switch (unitPrefix) {
      case "ms", "millis" -> fitsScale(quantity, precision - 3);
      case "us", "micros" -> fitsScale(quantity, precision - 6);
      // Years and longer units are rounded to months.
      case "y", "dec", "c", "mil" -> fitsScale(quantity.multiply(BigDecimal.valueOf(12)), 0);
      default -> fitsScale(quantity, precision);
    };
  }

  private static ScalarRule createPatternRule(String pattern, String explanation) {
    return new ScalarRule(
        Pattern.compile("(?i)-?infinity|" + pattern).asMatchPredicate(), explanation);
  }

  private static ScalarRule createByteLimitRule(int maxBytes) {
    return new ScalarRule(
        text -> text.getBytes(StandardCharsets.UTF_8).length <= maxBytes, "value too long");
  }
}

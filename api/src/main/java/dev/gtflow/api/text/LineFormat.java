package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a delimited line, declared from left to right. There is no quoting, and U+0020
 * around a field is ignored. Keep a format and its fields in static final fields, and give each
 * operator its own {@link FieldReader}.
 */
public final class LineFormat {
  /** A field that is read as text. */
  public record TextField(int index) {}

  /** A field that is read as a long. */
  public record NumberField(int index) {}

  /** A number field that may be empty. */
  public record OptionalField(int index) {}

  private static final int MAX_DIGITS = 18;

  private final char delimiter;
  private final List<FieldSyntax> syntaxes = new ArrayList<>();

  /** Creates a format whose ASCII {@code delimiter} occurs in neither identifiers nor decimals. */
  public LineFormat(char delimiter) {
    if (delimiter > Byte.MAX_VALUE
        || delimiter == '.'
        || IdentifierSyntax.isIdentifierCharacter((byte) delimiter)) {
      throw new IllegalArgumentException(
          "delimiter '" + delimiter + "' must be ASCII and none of A-Z a-z 0-9 _ - .");
    }
    this.delimiter = delimiter;
  }

  /** Returns whether {@link #addIdentifier} would accept {@code text}, which is not trimmed. */
  public static boolean isIdentifier(Text text, int maxLength) {
    return new IdentifierSyntax(maxLength).parseScalar(text) != FieldSyntax.INVALID;
  }

  /** Adds a field of any bytes, which may be empty. */
  public TextField addText() {
    return new TextField(addSyntax(new TextSyntax()));
  }

  /** Adds a field of 1 to {@code maxLength} characters of {@code A-Z a-z 0-9 _ -}. */
  public TextField addIdentifier(int maxLength) {
    return new TextField(addSyntax(new IdentifierSyntax(maxLength)));
  }

  /** Adds an integer of 1 to {@code maxDigits} digits, at most 18, without a sign. */
  public NumberField addUnsigned(int maxDigits) {
    checkDigitCounts(maxDigits, 0);
    return new NumberField(addSyntax(new UnsignedSyntax(maxDigits)));
  }

  /**
   * Adds a field of the form {@code -?[0-9]+(\.[0-9]+)?}, whose value is multiplied by 10 to the
   * power of {@code scale} and truncated toward zero. The sum of the arguments is at most 18.
   */
  public NumberField addDecimal(int maxIntegerDigits, int scale) {
    checkDigitCounts(maxIntegerDigits, scale);
    return new NumberField(
        addSyntax(new DecimalSyntax(maxIntegerDigits, scale, /* isExact= */ false)));
  }

  /** Like {@link #addDecimal}, but a value that it would truncate is invalid. Use it for money. */
  public NumberField addExactDecimal(int maxIntegerDigits, int scale) {
    checkDigitCounts(maxIntegerDigits, scale);
    return new NumberField(
        addSyntax(new DecimalSyntax(maxIntegerDigits, scale, /* isExact= */ true)));
  }

  /** Adds a decimal that may be empty. */
  public OptionalField addOptionalDecimal(int maxIntegerDigits, int scale) {
    checkDigitCounts(maxIntegerDigits, scale);
    return new OptionalField(
        addSyntax(
            new OptionalSyntax(new DecimalSyntax(maxIntegerDigits, scale, /* isExact= */ false))));
  }

  /** Returns a new reader of the fields added so far. */
  public synchronized FieldReader createReader() {
    return new FieldReader(delimiter, List.copyOf(syntaxes));
  }

  private synchronized int addSyntax(FieldSyntax syntax) {
    syntaxes.add(syntax);
    return syntaxes.size() - 1;
  }

  private static void checkDigitCounts(int integerDigits, int scale) {
    if (integerDigits < 1 || scale < 0 || integerDigits > MAX_DIGITS - scale) {
      throw new IllegalArgumentException(
          "%d integer digits and scale %d must be at least 1 and 0, and at most %d in all"
              .formatted(integerDigits, scale, MAX_DIGITS));
    }
  }
}

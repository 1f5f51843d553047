package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;

/** Characters of {@code A-Z a-z 0-9 _ -}. The value is a range, as in {@link TextSyntax}. */
record IdentifierSyntax(int maxLength) implements FieldSyntax {
  /** One long field makes every line of its batch take another pass, so passes are limited. */
  private static final int MAX_COLUMN_LENGTH = 64;

  static boolean isIdentifierCharacter(byte next) {
    return next == '_' || next == '-' || (next > 0 && Character.isLetterOrDigit(next));
  }

  @Override
  public long parseScalar(Text field) {
    boolean isValid = field.getLength() > 0 && field.getLength() <= maxLength;
    for (int index = 0; isValid && index < field.getLength(); index++) {
      isValid = isIdentifierCharacter(field.getByte(index));
    }
    return isValid ? TextSyntax.packRange(field.getOffset(), field.getLength()) : INVALID;
  }

  @Override
  public void parseColumn(ColumnScanner scanner) {
    int length = 0;
    do {
      scanner.loadWords(scanner.positions);
      findRuns(scanner.words, scanner.endBits, scanner.getLineCount());
      scanner.skipRuns();

      scanner.checkTerminators(scanner.delimiter);
      length += AsciiWords.MAX_RUN_LENGTH;
    } while (length < Math.min(maxLength, MAX_COLUMN_LENGTH) && scanner.findMismatch(0) >= 0);
    scanner.checkLengths(scanner.fieldStarts, maxLength);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      long start = scanner.fieldStarts[line];
      scanner.values[line] = TextSyntax.packRange(start, scanner.positions[line] - start);
    }
  }

  private static void findRuns(long[] words, long[] endBits, int count) {
    for (int line = 0; line < count; line++) {
      endBits[line] =
          AsciiWords.markLetters(words[line]) | AsciiWords.markRange(words[line], '0', '9');
    }
    for (int line = 0; line < count; line++) {
      endBits[line] |=
          AsciiWords.markRange(words[line], '_', '_') | AsciiWords.markRange(words[line], '-', '-');
    }
    for (int line = 0; line < count; line++) {
      endBits[line] = AsciiWords.findEndBit((~endBits[line] | words[line]) & Words.HIGH_BITS);
    }
  }
}

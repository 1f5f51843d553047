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
      scanner.loadWords();
      findRuns(scanner.words, scanner.runMasks, scanner.getLineCount());
      scanner.skipRuns();
      scanner.checkDelimiters();
      scanner.extendRuns();
      length += AsciiWords.MAX_RUN_LENGTH;
    } while (length < Math.min(maxLength, MAX_COLUMN_LENGTH) && scanner.findMismatch(0) >= 0);
    scanner.checkLengths(maxLength);
    for (int line = 0; line < scanner.getLineCount(); line++) {
      long start = scanner.positions[line] + 1;
      scanner.values[line] = TextSyntax.packRange(start, scanner.fieldEnds[line] - start);
    }
  }

  private static void findRuns(long[] words, long[] runMasks, int count) {
    for (int line = 0; line < count; line++) {
      runMasks[line] = AsciiWords.markLetters(words[line]);
    }
    addMarks(words, runMasks, count, '0', '9');
    addMarks(words, runMasks, count, '_', '_');
    addMarks(words, runMasks, count, '-', '-');
    for (int line = 0; line < count; line++) {
      runMasks[line] = (~runMasks[line] | words[line]) & Words.HIGH_BITS;
    }
    for (int line = 0; line < count; line++) {
      runMasks[line] = AsciiWords.findRunMask(runMasks[line]);
    }
  }

  private static void addMarks(long[] words, long[] marks, int count, char first, char last) {
    for (int line = 0; line < count; line++) {
      marks[line] |= AsciiWords.markRange(words[line], first, last);
    }
  }
}

package dev.gtflow.api.text;

import static dev.gtflow.api.codec.TextBatch.MAX_SIZE;

import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;

/**
 * A cursor in every line of a batch, with one array element for each line. Cursors move from right
 * to left, so that a digit's weight depends only on its position in the loaded word.
 *
 * <p>Only the loading of words and the per-line shift of a decimal's fraction are scalar. Every
 * other step, here and in the field syntaxes, is a loop over arrays of longs without branches,
 * which the JIT compiler vectorizes. It does so only for loops of about a dozen operations, so they
 * must not be merged; see journal/field-parsing.md.
 *
 * <p>A field usually ends alike in nearly all lines, as with a fixed number of fraction digits.
 * Such a <i>suffix</i> needs no masks for each line, and the word before it is loaded in the same
 * pass.
 */
final class ColumnScanner {
  /**
   * With its header, such an array fills whole cache lines, so neighbours are equally aligned. The
   * padding maps them to different cache sets.
   */
  static final int COLUMN_LENGTH = MAX_SIZE + 70;

  private static final long[] ZEROS = new long[COLUMN_LENGTH];

  /** The scalar parser takes the lines without the suffix, so at most this share may lack it. */
  private static final int SUFFIX_EXCEPTION_DIVISOR = 64;

  final char delimiter;

  /** The index of the delimiter after the current field. */
  long[] fieldEnds = new long[COLUMN_LENGTH];

  /** The index of the last terminator that was skipped. */
  long[] positions = new long[COLUMN_LENGTH];

  long[] words = new long[COLUMN_LENGTH];
  final long[] runMasks = new long[COLUMN_LENGTH];
  final long[] values = new long[COLUMN_LENGTH];

  /** Nonzero for the lines whose field needs the scalar parser. */
  final long[] mismatches = new long[COLUMN_LENGTH];

  final long[] scratch = new long[COLUMN_LENGTH];

  /** In an optional field, all bits for the lines in which it is empty, and otherwise 0. */
  final long[] emptyMasks = new long[COLUMN_LENGTH];

  /** The words before the suffix. */
  private long[] nextWords = new long[COLUMN_LENGTH];

  private final int[] exceptionLines = new int[MAX_SIZE / SUFFIX_EXCEPTION_DIVISOR + 1];
  private int exceptionCount;
  private TextBatch batch = new TextBatch(new byte[0], 0, 0, 0);
  private boolean isFirstField;
  private boolean hasSkippedRun;

  /** Whether {@link #words} already has the words before the cursors. */
  private boolean hasWords;

  private boolean needsEmptyMasks;
  private boolean isOptional;

  /** Added to each cursor: 1 to include the last terminator, or minus the length of the suffix. */
  private int cursorOffset;

  /** A bound on how far a loaded word extends before its line. */
  private int maxOverrunBytes;

  ColumnScanner(char delimiter) {
    this.delimiter = delimiter;
  }

  TextBatch getBatch() {
    return batch;
  }

  int getLineCount() {
    return batch.getSize();
  }

  /** Positions each cursor as if a delimiter followed its line. */
  void beginBatch(TextBatch lines) {
    batch = lines;
    maxOverrunBytes = 0;
    for (int line = 0; line < lines.getSize(); line++) {
      positions[line] = lines.getEnd(line);
    }
  }

  void beginField(boolean isFirst) {
    isFirstField = isFirst;
    hasSkippedRun = false;
    hasWords = false;
    isOptional = false;
    cursorOffset = 0;
    exceptionCount = 0;
    maxOverrunBytes++;
    long[] unused = fieldEnds;
    fieldEnds = positions;
    positions = unused;
  }

  /** Makes the field's first load fill {@link #emptyMasks}. An empty field needs no suffix. */
  void allowEmptyField() {
    isOptional = true;
    needsEmptyMasks = true;
  }

  /** Returns the word before the end of one line's field. */
  long peekWord(int line) {
    return loadTerminatedWord(batch.getArray(), line, (int) fieldEnds[line]);
  }

  /**
   * Skips a suffix of {@code digitCount} digits, at most 7, and stores its digits in {@link
   * #values}. It returns false, and skips nothing, unless nearly all lines have it.
   *
   * @param terminator the character that starts the suffix, or 0 for none
   */
  boolean trySkipSuffix(int digitCount, char terminator) {
    int length = terminator == 0 ? digitCount : digitCount + 1;
    boolean isWholeField = terminator == delimiter;
    loadWords(isWholeField ? 0 : length);
    long digitMask = AsciiWords.createLowMask(digitCount);
    long terminatorMask = AsciiWords.createLowMask(length) ^ digitMask;
    long terminators = AsciiWords.repeatCharacter(terminator);
    long[] loaded = words;
    for (int line = 0; line < getLineCount(); line++) {
      mismatches[line] =
          (AsciiWords.markNonDigits(loaded[line]) & digitMask)
              | ((loaded[line] ^ terminators) & terminatorMask);
    }
    if (isOptional) {
      clearEmptyMismatches();
    }
    hasWords = true;
    if (!tryListExceptions()) {
      return false;
    }
    for (int line = 0; line < getLineCount(); line++) {
      values[line] = AsciiWords.subtractZeros(loaded[line]) & digitMask;
    }
    words = nextWords;
    nextWords = loaded;
    cursorOffset = -length;
    if (isWholeField) {
      long offset = cursorOffset;
      for (int line = 0; line < getLineCount(); line++) {
        positions[line] = fieldEnds[line] + offset;
      }
    }
    return true;
  }

  /** Marks the lines that lack the skipped suffix. */
  void finishField() {
    for (int index = 0; index < exceptionCount; index++) {
      mismatches[exceptionLines[index]] = 1;
    }
  }

  void clearEmptyMismatches() {
    for (int line = 0; line < getLineCount(); line++) {
      mismatches[line] &= ~emptyMasks[line];
    }
  }

  /** Makes each later run of this field extend the previous one. It is empty if that has ended. */
  void extendRuns() {
    cursorOffset = 1;
  }

  /**
   * Loads the word before each cursor. In the first field a delimiter replaces the byte before the
   * line. Later fields may run past it, and then the first cannot start there.
   */
  void loadWords() {
    if (!hasWords) {
      loadWords(0);
    }
    hasWords = false;
  }

  /** Unless {@code suffixLength} is 0, also loads the words that end that much earlier. */
  private void loadWords(int suffixLength) {
    // Between two loads, a cursor passes at most a suffix, a run and its terminator.
    maxOverrunBytes += Long.BYTES + suffixLength;
    int terminatedCount = isFirstField ? getLineCount() : 0;
    while (terminatedCount < getLineCount() && batch.getStart(terminatedCount) < maxOverrunBytes) {
      terminatedCount++;
    }
    loadTerminatedWords(words, cursorOffset, terminatedCount);
    if (suffixLength == 0) {
      loadWholeWords(terminatedCount);
    } else {
      loadTerminatedWords(nextWords, -suffixLength, terminatedCount);
      loadWholeWordPairs(terminatedCount, suffixLength);
    }
    if (needsEmptyMasks) {
      needsEmptyMasks = false;
      long delimiters = delimiter;
      for (int line = 0; line < getLineCount(); line++) {
        emptyMasks[line] = AsciiWords.matchZero((words[line] & 0xFF) ^ delimiters);
      }
    }
  }

  /** Finds the run of digits before each cursor. */
  void findDigits() {
    loadWords();
    for (int line = 0; line < getLineCount(); line++) {
      runMasks[line] = AsciiWords.findRunMask(AsciiWords.markNonDigits(words[line]));
    }
  }

  /** Moves each cursor to the terminator of its run. */
  void skipRuns() {
    long[] cursors = getCursors();
    long offset = cursorOffset;
    for (int line = 0; line < getLineCount(); line++) {
      positions[line] = cursors[line] + offset - AsciiWords.countBytes(runMasks[line]);
    }
    hasSkippedRun = true;
    cursorOffset = Math.max(0, cursorOffset);
  }

  /** Marks exactly the lines whose run does not follow a delimiter. */
  void checkDelimiters() {
    long delimiters = AsciiWords.repeatCharacter(delimiter);
    for (int line = 0; line < getLineCount(); line++) {
      mismatches[line] = AsciiWords.compareTerminator(words[line], runMasks[line], delimiters);
    }
  }

  /** Also marks the lines whose field does not have 1 to {@code maxLength} bytes. */
  void checkLengths(long maxLength) {
    for (int line = 0; line < getLineCount(); line++) {
      long length = fieldEnds[line] - positions[line];
      mismatches[line] |= ((length - 2) | (maxLength + 1 - length)) >>> 63;
    }
  }

  /** Stores the value of each run of at most {@code maxDigits} digits in {@code results}. */
  void convertRuns(long[] results, int maxDigits) {
    extractDigits(results);
    convertDigits(results, maxDigits);
  }

  void extractDigits(long[] results) {
    for (int line = 0; line < getLineCount(); line++) {
      results[line] = AsciiWords.extractDigits(words[line], runMasks[line]);
    }
  }

  void convertDigits(long[] column, int maxDigits) {
    if (maxDigits > 1) {
      for (int line = 0; line < getLineCount(); line++) {
        column[line] = AsciiWords.combinePairs(AsciiWords.combineDigits(column[line]));
      }
    }
    if (maxDigits > 4) {
      for (int line = 0; line < getLineCount(); line++) {
        column[line] = AsciiWords.combineHalves(column[line]);
      }
    }
  }

  /** Adds {@code weight} times the scratch column to the values. */
  void addWeightedDigits(long weight) {
    for (int line = 0; line < getLineCount(); line++) {
      values[line] += scratch[line] * weight;
    }
  }

  /** Returns the first marked line at or after {@code fromLine}, or -1. */
  int findMismatch(int fromLine) {
    int count = getLineCount();
    int distance = Arrays.mismatch(mismatches, fromLine, count, ZEROS, fromLine, count);
    return distance < 0 ? -1 : fromLine + distance;
  }

  private long[] getCursors() {
    return hasSkippedRun ? positions : fieldEnds;
  }

  private boolean tryListExceptions() {
    for (int line = findMismatch(0); line >= 0; line = findMismatch(line + 1)) {
      if (exceptionCount > getLineCount() / SUFFIX_EXCEPTION_DIVISOR) {
        exceptionCount = 0;
        return false;
      }
      exceptionLines[exceptionCount++] = line;
    }
    return true;
  }

  private void loadWholeWords(int fromLine) {
    byte[] array = batch.getArray();
    long[] ends = getCursors();
    for (int line = fromLine; line < getLineCount(); line++) {
      words[line] = Words.getWordBefore(array, (int) ends[line] + cursorOffset);
    }
  }

  private void loadWholeWordPairs(int fromLine, int distance) {
    byte[] array = batch.getArray();
    for (int line = fromLine; line < getLineCount(); line++) {
      int end = (int) fieldEnds[line];
      words[line] = Words.getWordBefore(array, end);
      nextWords[line] = Words.getWordBefore(array, end - distance);
    }
  }

  private void loadTerminatedWords(long[] column, int offset, int toLine) {
    byte[] array = batch.getArray();
    long[] ends = getCursors();
    for (int line = 0; line < toLine; line++) {
      column[line] = loadTerminatedWord(array, line, (int) ends[line] + offset);
    }
  }

  private long loadTerminatedWord(byte[] array, int line, int end) {
    int length = Math.max(0, end - batch.getStart(line));
    return length >= Long.BYTES
        ? Words.getWordBefore(array, end)
        : Words.getPartialWordBefore(array, end, length)
            | ((long) delimiter << (length * Byte.SIZE));
  }
}

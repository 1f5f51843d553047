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
 */
final class ColumnScanner {
  /**
   * With its header, such an array fills whole cache lines, so neighbours are equally aligned. The
   * padding maps them to different cache sets.
   */
  static final int COLUMN_LENGTH = MAX_SIZE + 70;

  private static final long[] ZEROS = new long[COLUMN_LENGTH];

  final char delimiter;

  /** The index of the delimiter after the current field. */
  long[] fieldEnds = new long[COLUMN_LENGTH];

  /** The index of the last terminator that was skipped. */
  long[] positions = new long[COLUMN_LENGTH];

  final long[] words = new long[COLUMN_LENGTH];
  final long[] runMasks = new long[COLUMN_LENGTH];
  final long[] values = new long[COLUMN_LENGTH];

  /** Nonzero for the lines whose field needs the scalar parser. */
  final long[] mismatches = new long[COLUMN_LENGTH];

  final long[] scratch = new long[COLUMN_LENGTH];
  private TextBatch batch = new TextBatch(new byte[0], 0, 0, 0);
  private boolean isFirstField;
  private boolean hasSkippedRun;

  /** 1 if the next word includes the last terminator, and otherwise 0. */
  private int overlapBytes;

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
    overlapBytes = 0;
    maxOverrunBytes++;
    long[] unused = fieldEnds;
    fieldEnds = positions;
    positions = unused;
  }

  /** Makes each later run of this field extend the previous one. It is empty if that has ended. */
  void extendRuns() {
    overlapBytes = 1;
  }

  /**
   * Loads the word before each cursor. In the first field a delimiter replaces the byte before the
   * line. Later fields may run past it, and then the first cannot start there.
   */
  void loadWords() {
    // Between two loads, a cursor passes at most a run and its terminator.
    maxOverrunBytes += Long.BYTES;
    int terminatedCount = isFirstField ? getLineCount() : 0;
    while (terminatedCount < getLineCount() && batch.getStart(terminatedCount) < maxOverrunBytes) {
      terminatedCount++;
    }
    loadTerminatedWords(batch.getArray(), getCursors(), terminatedCount);
    loadWholeWords(
        batch.getArray(), getCursors(), overlapBytes, words, terminatedCount, getLineCount());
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
    long offset = overlapBytes;
    for (int line = 0; line < getLineCount(); line++) {
      positions[line] = cursors[line] + offset - AsciiWords.countBytes(runMasks[line]);
    }
    hasSkippedRun = true;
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

  private static void loadWholeWords(
      byte[] array, long[] ends, int overlapBytes, long[] words, int fromLine, int toLine) {
    for (int line = fromLine; line < toLine; line++) {
      words[line] = Words.getWordBefore(array, (int) ends[line] + overlapBytes);
    }
  }

  private void loadTerminatedWords(byte[] array, long[] ends, int toLine) {
    for (int line = 0; line < toLine; line++) {
      int end = (int) ends[line] + overlapBytes;
      int length = Math.max(0, end - batch.getStart(line));
      words[line] =
          length >= Long.BYTES
              ? Words.getWordBefore(array, end)
              : Words.getPartialWordBefore(array, end, length)
                  | ((long) delimiter << (length * Byte.SIZE));
    }
  }
}

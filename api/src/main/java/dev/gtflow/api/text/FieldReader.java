package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;

/** Parses and validates lines of one {@link LineFormat}. It is reusable and not thread-safe. */
public final class FieldReader {
  private final char delimiter;
  private final List<FieldSyntax> syntaxes;
  private final MethodHandle wordParser;
  private final long[] values;
  private byte[] array = {};

  FieldReader(char delimiter, List<FieldSyntax> syntaxes, MethodHandle wordParser) {
    this.delimiter = delimiter;
    this.syntaxes = syntaxes;
    this.wordParser = wordParser;
    this.values = new long[syntaxes.size()];
  }

  /**
   * Returns whether {@code line} has exactly the format's fields, all valid. Only then do the
   * getters return its values.
   */
  public boolean parseLine(Text line) {
    byte[] source = line.getArray();
    int start = line.getOffset();
    int paddedLength = line.getLength() + values.length * FieldSyntax.MAX_OVERRUN_BYTES;
    if (source.length - start < paddedLength) {
      source = Arrays.copyOfRange(source, start, start + paddedLength);
      start = 0;
    }
    // Consecutive lines share an array; skipping the store avoids the GC write barrier.
    if (array != source) {
      array = source;
    }
    int lineEnd = start + line.getLength();
    return parseWords(start, lineEnd) || parseEachField(start, lineEnd);
  }

  public long get(LineFormat.NumberField field) {
    return values[field.index()];
  }

  /** Returns a view of the line. */
  public Text get(LineFormat.TextField field) {
    long range = values[field.index()];
    return Text.wrap(array, (int) (range >>> Integer.SIZE), (int) range);
  }

  public long getOrDefault(LineFormat.OptionalField field, long defaultValue) {
    long value = values[field.index()];
    return value == OptionalSyntax.EMPTY ? defaultValue : value;
  }

  private boolean parseWords(int start, int lineEnd) {
    try {
      return (int) wordParser.invokeExact(start, array, lineEnd, values) > lineEnd;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("parseWords declares no checked exception", e);
    }
  }

  private boolean parseEachField(int start, int lineEnd) {
    int position = start;
    for (int index = 0; index < values.length; index++) {
      if (position < 0 || position > lineEnd) {
        return false;
      }
      FieldSyntax.Slot slot = new FieldSyntax.Slot(index, delimiter, index == values.length - 1);
      int next = syntaxes.get(index).parseWords(slot, position, array, lineEnd, values);
      position = FieldSyntax.isMatch(next) ? next : parseScalar(index, position, lineEnd);
    }
    return position > lineEnd;
  }

  private int parseScalar(int index, int position, int lineEnd) {
    int end = TextSyntax.findFieldEnd(array, position, lineEnd, delimiter);
    values[index] = syntaxes.get(index).parseScalar(TextSyntax.trimSpaces(array, position, end));
    return values[index] == FieldSyntax.INVALID ? FieldSyntax.NO_MATCH : end + 1;
  }
}

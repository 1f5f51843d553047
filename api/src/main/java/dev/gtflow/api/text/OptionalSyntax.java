package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** A number that may be empty, in which case its value is {@link #EMPTY}. */
record OptionalSyntax(DecimalSyntax syntax) implements FieldSyntax {
  static final long EMPTY = INVALID + 1;

  @Override
  public long parseScalar(Text field) {
    return field.getLength() == 0 ? EMPTY : syntax.parseScalar(field);
  }

  @Override
  public void parseColumn(ColumnScanner scanner) {
    syntax.parseColumn(scanner);
    long[] emptyMasks = scanner.scratch;
    long delimiter = scanner.delimiter;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      // If the cursor has not moved, the loaded word ends with the character before it.
      long length = scanner.fieldEnds[line] - scanner.positions[line] - 1;
      emptyMasks[line] = AsciiWords.matchZero(length | ((scanner.words[line] & 0xFF) ^ delimiter));
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] ^= (scanner.values[line] ^ EMPTY) & emptyMasks[line];
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.mismatches[line] &= ~emptyMasks[line];
    }
  }
}

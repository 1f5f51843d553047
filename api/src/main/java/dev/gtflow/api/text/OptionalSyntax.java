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
    scanner.allowEmptyField();
    syntax.parseColumn(scanner);
    long[] emptyMasks = scanner.emptyMasks;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] ^= (scanner.values[line] ^ EMPTY) & emptyMasks[line];
    }
    long[] positions = scanner.positions;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      positions[line] ^= (positions[line] ^ (scanner.fieldEnds[line] - 1)) & emptyMasks[line];
    }
    scanner.clearEmptyMismatches();
  }
}

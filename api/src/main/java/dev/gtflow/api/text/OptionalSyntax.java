package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** A number that may be empty, in which case its value is {@link #EMPTY}. */
record OptionalSyntax(FieldSyntax syntax) implements FieldSyntax {
  static final long EMPTY = INVALID + 1;

  @Override
  public long parseScalar(Text field) {
    return field.getLength() == 0 ? EMPTY : syntax.parseScalar(field);
  }

  @Override
  public void parseColumn(ColumnScanner scanner) {
    syntax.parseColumn(scanner);
    scanner.loadWords(scanner.fieldStarts);
    long[] emptyMasks = scanner.words;
    long delimiter = scanner.delimiter;
    for (int line = 0; line < scanner.getLineCount(); line++) {
      emptyMasks[line] = AsciiWords.matchFirstCharacter(emptyMasks[line], delimiter);
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.values[line] ^= (scanner.values[line] ^ EMPTY) & emptyMasks[line];
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.positions[line] ^=
          (scanner.positions[line] ^ scanner.fieldStarts[line]) & emptyMasks[line];
    }
    for (int line = 0; line < scanner.getLineCount(); line++) {
      scanner.mismatches[line] &= ~emptyMasks[line];
    }
  }
}

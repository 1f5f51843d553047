package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/** One kind of field, with a scalar parser that defines it and a faster one for its usual form. */
interface FieldSyntax {
  /** The result of {@link #parseScalar} for an invalid field. */
  long INVALID = Long.MIN_VALUE;

  /** Returns the value of a field without surrounding spaces, or {@link #INVALID}. */
  long parseScalar(Text field);

  /**
   * For each line, either stores the field's value and moves the cursor to the delimiter before it,
   * or marks a mismatch.
   */
  void parseColumn(ColumnScanner scanner);
}

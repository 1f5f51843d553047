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
  public int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values) {
    if (slot.isFieldEnd(position, array, lineEnd)) {
      return slot.finishField(EMPTY, position, array, lineEnd, values);
    }
    return syntax.parseWords(slot, position, array, lineEnd, values);
  }
}

package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.getWord;
import static dev.gtflow.api.text.AsciiWords.countIdentifierCharacters;

import dev.gtflow.api.codec.Text;

/** Characters of {@code A-Z a-z 0-9 _ -}. The value is a range, as in {@link TextSyntax}. */
record IdentifierSyntax(int maxLength) implements FieldSyntax {
  @Override
  public long parseScalar(Text field) {
    boolean isValid = field.getLength() > 0 && field.getLength() <= maxLength;
    for (int index = 0; isValid && index < field.getLength(); index++) {
      byte next = field.getByte(index);
      isValid = next == '_' || next == '-' || (next > 0 && Character.isLetterOrDigit(next));
    }
    return isValid ? TextSyntax.packRange(field.getOffset(), field.getLength()) : INVALID;
  }

  @Override
  public int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values) {

    int length = countIdentifierCharacters(getWord(array, position));
    for (int lastCount = length; lastCount == Long.BYTES && position + length < lineEnd; ) {
      lastCount = countIdentifierCharacters(getWord(array, position + length));
      length += lastCount;
    }
    length = slot.clampLength(length, position, lineEnd);
    if (length < 1 || length > maxLength) {
      return NO_MATCH;
    }
    return slot.finishField(
        TextSyntax.packRange(position, length), position + length, array, lineEnd, values);
  }
}

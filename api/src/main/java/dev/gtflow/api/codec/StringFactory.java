package dev.gtflow.api.codec;

/** Supplies the strings of a {@link Decoder}, so that it can reuse equal ones. */
public interface StringFactory {
  /** Returns a string that equals the result of {@link Text#toString} for the range. */
  String decodeString(byte[] array, int offset, int length);
}

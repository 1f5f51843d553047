package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Text;

/**
 * The properties of a key's spelling on which a normalization depends, one bit each: the classes of
 * its characters, those of its first and its last one, and the magnitude of its length.
 */
final class KeyFeatures {
  /** Each of ASCII's 32 punctuation characters is a class, from this one on. */
  private static final int FIRST_PUNCTUATION_CLASS = 6;

  private static final int FIRST_BYTE_SHIFT = FIRST_PUNCTUATION_CLASS + 32;
  private static final int LAST_BYTE_SHIFT = FIRST_BYTE_SHIFT + FIRST_PUNCTUATION_CLASS + 1;
  private static final int LENGTH_SHIFT = LAST_BYTE_SHIFT + FIRST_PUNCTUATION_CLASS + 1;
  private static final int[] CLASSES = classifyBytes();

  private KeyFeatures() {}

  static long computeFeatures(Text key) {
    int length = key.getLength();
    int magnitude = Integer.SIZE - Integer.numberOfLeadingZeros(length);
    long features = 1L << Math.min(LENGTH_SHIFT + magnitude, Long.SIZE - 1);
    for (int index = 0; index < length; index++) {
      features |= 1L << getByteClass(key, index);
    }
    if (length > 0) {
      features |=
          1L << (FIRST_BYTE_SHIFT + Math.min(getByteClass(key, 0), FIRST_PUNCTUATION_CLASS));
      features |=
          1L
              << (LAST_BYTE_SHIFT
                  + Math.min(getByteClass(key, length - 1), FIRST_PUNCTUATION_CLASS));
    }
    return features;
  }

  private static int getByteClass(Text key, int index) {
    return CLASSES[Byte.toUnsignedInt(key.getArray()[key.getOffset() + index])];
  }

  private static int[] classifyBytes() {
    int[] classes = new int[256];
    int punctuationClass = FIRST_PUNCTUATION_CLASS;
    for (int value = 0; value < classes.length; value++) {
      if (value <= ' ') {
        classes[value] = 0;
      } else if (value > '~') {
        classes[value] = 1;
      } else if (Character.isDigit(value)) {
        classes[value] = value == '0' ? 2 : 3;
      } else if (Character.isLetter(value)) {
        classes[value] = Character.isLowerCase(value) ? 4 : 5;
      } else {
        classes[value] = punctuationClass++;
      }
    }
    return classes;
  }
}

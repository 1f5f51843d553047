package dev.gtflow.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Reads a string that has one byte for each character as an array. A loop over {@code charAt} takes
 * up to 1.5 ns a character once any code of the JVM has read another string that way.
 *
 * <p>Nodes run with {@code --add-opens=java.base/java.lang=ALL-UNNAMED}. Without that, or on a JDK
 * with other fields, the results are the same but come from a loop and a copy. See
 * journal/compiled-chains.md.
 */
final class CompactStrings {
  private static final @Nullable VarHandle VALUE = findValueField();

  private CompactStrings() {}

  /** Returns whether no character is above U+00FF. */
  static boolean isLatin1(String value) {
    // The array of any other string has two bytes for each character.
    return VALUE == null
        ? hasOnlyLatin1(value)
        : ((byte[]) VALUE.get(value)).length == value.length();
  }

  /** Returns the characters of a string that {@link #isLatin1}, which must not be modified. */
  static byte[] getLatin1Bytes(String value) {
    return VALUE == null ? value.getBytes(ISO_8859_1) : (byte[]) VALUE.get(value);
  }

  private static boolean hasOnlyLatin1(String value) {
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) > 0xFF) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable VarHandle findValueField() {
    try {
      VarHandle field =
          MethodHandles.privateLookupIn(String.class, MethodHandles.lookup())
              .findVarHandle(String.class, "value", byte[].class);
      // With -XX:-CompactStrings, no string has one byte for each character.
      return ((byte[]) field.get("a")).length == 1 ? field : null;
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }
}

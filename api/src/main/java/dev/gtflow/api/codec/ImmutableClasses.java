package dev.gtflow.api.codec;

import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the values of custom codecs that need no copy. */
final class ImmutableClasses {
  /** Their fields are not all final, or not all accessible. */
  private static final Set<Class<?>> KNOWN_CLASSES =
      Set.of(String.class, Text.class, BigDecimal.class, BigInteger.class);

  private static final ClassValue<Boolean> IS_IMMUTABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return hasImmutableFields(type, new HashSet<>());
        }
      };

  private ImmutableClasses() {}

  static boolean isImmutable(@Nullable Object value) {
    return value == null || IS_IMMUTABLE.get(value.getClass());
  }

  private static boolean isKnown(Class<?> type) {
    return type.isPrimitive()
        || Enum.class.isAssignableFrom(type)
        || KNOWN_CLASSES.contains(type)
        || (!type.isArray() && type.getPackageName().equals("java.time"));
  }

  private static boolean hasImmutableFields(@Nullable Class<?> type, Set<Class<?>> visitedTypes) {
    if (type == null || isKnown(type) || !visitedTypes.add(type)) {
      return true;
    }
    return !type.isArray()
        && hasImmutableFields(type.getSuperclass(), visitedTypes)
        && Stream.of(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .allMatch(
                field ->
                    Modifier.isFinal(field.getModifiers())
                        && (isKnown(field.getType())
                            || Modifier.isFinal(field.getType().getModifiers()))
                        && hasImmutableFields(field.getType(), visitedTypes));
  }
}

package dev.gtflow.api.internal.compile;

import java.lang.annotation.Annotation;
import java.lang.reflect.RecordComponent;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Inspects record components. */
public final class Components {
  private Components() {}

  /** Returns the classes that implement a sealed interface, sorted by their simple names. */
  public static List<Class<?>> listImplementations(Class<?> type) {
    if (!type.isInterface() || !type.isSealed()) {
      return List.of(type);
    }
    return Stream.of(type.getPermittedSubclasses())
        .flatMap(member -> listImplementations(member).stream())
        .distinct()
        .sorted(Comparator.comparing(Class::getSimpleName))
        .toList();
  }

  /**
   * Returns whether a reference component has any library's runtime annotation {@code Nullable}.
   */
  public static boolean isNullable(RecordComponent component) {
    return !component.getType().isPrimitive()
        && Stream.of(component.getAnnotatedType(), component, component.getAccessor())
            .flatMap(element -> Stream.of(element.getAnnotations()))
            .map(Annotation::annotationType)
            .anyMatch(type -> type.getSimpleName().equals("Nullable"));
  }
}

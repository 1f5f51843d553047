package dev.gtflow.server;

import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.Tag;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes encoded types: one line for each record, message id, subtype and enum constant. */
final class FormatDescription {
  private final int level;
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final SortedSet<String> lines = new TreeSet<>();

  private FormatDescription(int level) {
    this.level = level;
  }

  /** Describes {@code roots}, and the types that they contain, as of {@code level}. */
  static SortedSet<String> describeTypes(Collection<Class<?>> roots, int level) {
    FormatDescription description = new FormatDescription(level);
    roots.forEach(description::visitType);
    return description.lines;
  }

  /** Returns the name of {@code type}, without its package so that classes can move. */
  private String visitType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(this::visitType)
          .collect(Collectors.joining(", ", visitType(generic.getRawType()) + "<", ">"));
    }
    String name = type.getTypeName().replaceAll(".*\\.", "").replace('$', '.');
    if (type instanceof Class<?> plainType
        && plainType.getName().startsWith("dev.gtflow.")
        && plainType != Bytes.class
        && visitedTypes.add(plainType)) {
      describeClass(plainType, name);
    }
    return name;
  }

  private void describeClass(Class<?> type, String name) {
    if (type.isAnnotationPresent(MessageType.class)) {
      lines.add(name + " is message " + type.getAnnotation(MessageType.class).id());
    }
    if (type.isRecord()) {
      lines.add(
          Stream.of(type.getRecordComponents())
              .filter(this::isPresent)
              .map(this::describeComponent)
              .collect(Collectors.joining(", ", name + "(", ")")));
    } else if (type.isEnum()) {
      for (Object value : type.getEnumConstants()) {
        Enum<?> constant = (Enum<?>) value;
        lines.add(name + " " + constant.ordinal() + " = " + constant.name());
      }
    } else if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        lines.add(
            name + " " + subtype.getAnnotation(Tag.class).value() + " = " + visitType(subtype));
      }
    }
  }

  private boolean isPresent(RecordComponent component) {
    var since = component.getAnnotation(Since.class);
    var apiSince = component.getAnnotation(dev.gtflow.api.internal.graph.Since.class);
    return (since == null || since.value() <= level)
        && (apiSince == null || apiSince.value() <= level);
  }

  private String describeComponent(RecordComponent component) {
    boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return visitType(component.getGenericType()) + (isNullable ? "? " : " ") + component.getName();
  }
}

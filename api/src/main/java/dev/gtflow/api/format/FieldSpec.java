package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The name and type of a value as plain data, so that a producer parses a line as the job does.
 *
 * @param scale for INT and LONG, see {@link Decimal}
 * @param children a record's fields, or the element of an optional, a list or a map
 * @param constants an enum's constant names, by ordinal
 */
public record FieldSpec(
    String name,
    Schema.Kind kind,
    int scale,
    boolean isTruncated,
    List<FieldSpec> children,
    List<String> constants) {
  public FieldSpec {
    if (scale < 0 || scale > NumberParser.MAX_DIGITS) {
      throw new IllegalArgumentException(
          "scale %d of field \"%s\" must be from 0 to %d"
              .formatted(scale, name, NumberParser.MAX_DIGITS));
    }
    children = List.copyOf(children);
    constants = List.copyOf(constants);
  }

  /** Describes a type that {@link Codecs#ofRecord} supports. */
  static FieldSpec describeType(String name, Type type, Schema schema, @Nullable Decimal decimal) {
    Schema.Kind kind = schema.kind();
    List<FieldSpec> children = new ArrayList<>();
    if (type instanceof ParameterizedType container) {
      if (kind == Schema.Kind.MAP && schema.fields().get(0).schema().kind() != Schema.Kind.STRING) {
        throw new IllegalArgumentException(
            "the keys of map \"" + name + "\" must be String or Text, as in a JSON object");
      }
      int index = schema.fields().size() - 1;
      children.add(
          describeType(
              name,
              container.getActualTypeArguments()[index],
              schema.fields().get(index).schema(),
              decimal));
    } else if (decimal != null) {
      if (kind != Schema.Kind.LONG && kind != Schema.Kind.INT) {
        throw new IllegalArgumentException(
            "field \"" + name + "\" has @Decimal, so it must be a long or an int");
      }
      return new FieldSpec(name, kind, decimal.scale(), decimal.truncate(), children, List.of());
    } else if (kind == Schema.Kind.RECORD) {
      for (RecordComponent component : ((Class<?>) type).getRecordComponents()) {
        FieldName fieldName = component.getAnnotation(FieldName.class);
        children.add(
            describeType(
                fieldName == null ? component.getName() : fieldName.value(),
                component.getGenericType(),
                schema.fields().get(children.size()).schema(),
                component.getAnnotation(Decimal.class)));
      }
      if (children.stream().map(FieldSpec::name).distinct().count() < children.size()) {
        throw new IllegalArgumentException(
            "record " + schema.name() + " has two fields with the same @FieldName");
      }
    }
    return new FieldSpec(name, kind, 0, false, children, schema.constants());
  }

  boolean isOptional() {
    return kind == Schema.Kind.OPTIONAL;
  }

  FieldSpec getElement() {
    return children.get(0);
  }

  FieldSpec unwrapOptional() {
    return isOptional() ? getElement() : this;
  }
}

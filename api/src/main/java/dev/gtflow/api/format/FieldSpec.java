package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.compile.Components;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The name and type of a value as plain data, so that a producer parses a line as the job does.
 *
 * @param scale for INT and LONG, see {@link Decimal}
 * @param children a record's fields, or the element of an optional, a list or a map
 * @param constants an enum's constant names, by ordinal; for a record, the members of which it
 *     needs exactly one. Only producers get the latter, since stored graphs must not change
 */
public record FieldSpec(
    String name,
    Schema.Kind kind,
    int scale,
    boolean isTruncated,
    ValueLimits limits,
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

  /** Describes the components of a record that {@link Codecs#ofRecord} supports. */
  static List<FieldSpec> describeFields(Class<?> type, Schema schema) {
    List<FieldSpec> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      FieldName fieldName = component.getAnnotation(FieldName.class);
      fields.add(
          describeType(
              fieldName == null ? component.getName() : fieldName.value(),
              component.getGenericType(),
              schema.fields().get(fields.size()).schema(),
              component,
              Components.isNullable(component)));
    }
    if (fields.stream().map(FieldSpec::name).distinct().count() < fields.size()) {
      throw new IllegalArgumentException(
          "record " + schema.name() + " has two fields with the same @FieldName");
    }
    return fields;
  }

  private static FieldSpec describeType(
      String name, Type type, Schema schema, RecordComponent component, boolean isNullable) {
    if (!isNullable) {
      return describeType(name, type, schema, component);
    }
    FieldSpec element = describeType(name, type, schema.fields().get(0).schema(), component);
    return new FieldSpec(
        name, Schema.Kind.OPTIONAL, 0, false, ValueLimits.NONE, List.of(element), List.of());
  }

  private static FieldSpec describeType(
      String name, Type type, Schema schema, RecordComponent component) {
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
              component));
      return new FieldSpec(name, kind, 0, false, ValueLimits.NONE, children, List.of());
    }
    if (kind == Schema.Kind.RECORD) {
      children.addAll(describeFields((Class<?>) type, schema));
    }
    if (kind == Schema.Kind.UNION) {
      // An object with one optional member for each implementation, of which the binder requires
      // one.
      for (Class<?> member : Components.listImplementations((Class<?>) type)) {
        Schema.Field field = schema.fields().get(children.size());
        FieldSpec element = describeType(field.name(), member, field.schema(), component);
        children.add(
            new FieldSpec(
                field.name(),
                Schema.Kind.OPTIONAL,
                0,
                false,
                ValueLimits.NONE,
                List.of(element),
                List.of()));
      }
      return new FieldSpec(
          name, Schema.Kind.RECORD, 0, false, ValueLimits.NONE, children, List.of());
    }
    Decimal decimal = component.getAnnotation(Decimal.class);
    return new FieldSpec(
        name,
        kind,
        decimal == null ? 0 : decimal.scale(),
        decimal != null && decimal.truncate(),
        ValueLimits.readAnnotations(component, kind),
        children,
        schema.constants());
  }

  /** Returns {@code children} of a value of {@code schema}, with the members of each union. */
  static List<FieldSpec> markUnions(List<FieldSpec> children, Schema schema) {
    // A map's key has a schema, but no description.
    int offset = schema.fields().size() - children.size();
    if (offset < 0) {
      // A stage of the job's own has decoded the lines into another record.
      return children;
    }
    return IntStream.range(0, children.size())
        .mapToObj(
            index ->
                children.get(index).withUnionMembers(schema.fields().get(offset + index).schema()))
        .toList();
  }

  private FieldSpec withUnionMembers(Schema schema) {
    boolean isUnionMember = isOptional() && schema.kind() != Schema.Kind.OPTIONAL;
    return new FieldSpec(
        name,
        kind,
        scale,
        isTruncated,
        limits,
        isUnionMember
            ? List.of(getElement().withUnionMembers(schema))
            : markUnions(children, schema),
        !isUnionMember && schema.kind() == Schema.Kind.UNION
            ? children.stream().map(FieldSpec::name).toList()
            : constants);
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

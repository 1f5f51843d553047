package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;

/**
 * Derives Iceberg types from schemas, and keeps the ids of columns through migrations. Every column
 * is optional, because the rows from before a migration lack its new fields.
 */
record ColumnTypes(IntSupplier ids) {
  /** The column of a record that is a plain value. */
  static final String VALUE = "value";

  /** Returns the schema with one field for each top-level column. */
  static Schema wrapValue(Schema schema) {
    return schema.kind() == Schema.Kind.RECORD
        ? schema
        : new Schema(Schema.Kind.RECORD, "", List.of(new Schema.Field(VALUE, schema)), List.of());
  }

  /** Returns the element of an optional value that a null can express, or else {@code schema}. */
  static Schema unwrapNullable(Schema schema) {
    return schema.kind() == Schema.Kind.OPTIONAL
            && getChild(schema, 0).kind() != Schema.Kind.OPTIONAL
        ? getChild(schema, 0)
        : schema;
  }

  /** Other maps are lists of entries, as in JSON; many readers refuse composite keys. */
  static boolean hasTextKeys(Schema map) {
    return getChild(map, 0).kind() == Schema.Kind.STRING;
  }

  static Schema getChild(Schema schema, int index) {
    return schema.fields().get(index).schema();
  }

  NestedField createField(String name, Type type) {
    return NestedField.optional(ids.getAsInt(), name, type);
  }

  List<NestedField> createFields(Schema schema) {
    return schema.fields().stream()
        .map(field -> createField(field.name(), createType(field.schema())))
        .toList();
  }

  private Type createType(Schema nullable) {
    Schema schema = unwrapNullable(nullable);
    return switch (schema.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case LONG -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      // Iceberg has no duration, and its decimals have a fixed scale and at most 38 digits.
      case STRING, ENUM, DECIMAL, DURATION -> Types.StringType.get();
      case BYTES -> Types.BinaryType.get();
      case INSTANT -> Types.TimestampType.withZone();
      case DATE -> Types.DateType.get();
      case UUID -> Types.UUIDType.get();
      case OPTIONAL -> StructType.of(createField(VALUE, createType(getChild(schema, 0))));
      case LIST -> Types.ListType.ofOptional(ids.getAsInt(), createType(getChild(schema, 0)));
      case MAP ->
          hasTextKeys(schema)
              ? Types.MapType.ofOptional(
                  ids.getAsInt(),
                  ids.getAsInt(),
                  Types.StringType.get(),
                  createType(getChild(schema, 1)))
              : Types.ListType.ofOptional(ids.getAsInt(), StructType.of(createFields(schema)));
      case RECORD, UNION -> createStruct(createFields(schema));
    };
  }

  /** Parquet has no empty struct. */
  private StructType createStruct(List<NestedField> fields) {
    return fields.isEmpty()
        ? StructType.of(createField("_empty", Types.BooleanType.get()))
        : StructType.of(fields);
  }

  /**
   * Returns the fields of {@code to}, with the ids of those of {@code from} whose type they keep.
   */
  List<NestedField> migrateFields(
      Schema from, Schema to, List<NestedField> oldFields, SchemaResolver resolver) {
    List<Integer> newIndexes = resolver.mapMembers(from, to);
    List<NestedField> fields = new ArrayList<>();
    for (Schema.Field field : to.fields()) {
      int oldIndex = newIndexes.indexOf(fields.size());
      Optional<Type> type =
          oldIndex < 0
              ? Optional.empty()
              : migrateType(
                  getChild(from, oldIndex),
                  field.schema(),
                  oldFields.get(oldIndex).type(),
                  resolver);
      fields.add(
          type.map(
                  kept ->
                      NestedField.optional(oldFields.get(oldIndex).fieldId(), field.name(), kept))
              .orElseGet(() -> createField(field.name(), createType(field.schema()))));
    }
    return fields;
  }

  /** Returns empty if Iceberg cannot read the old values as the new type. */
  private Optional<Type> migrateType(
      Schema oldSchema, Schema newSchema, Type type, SchemaResolver resolver) {
    Schema from = unwrapNullable(oldSchema);
    Schema to = unwrapNullable(newSchema);
    if (from.kind() != to.kind()) {
      return from.kind() == Schema.Kind.INT && to.kind() == Schema.Kind.LONG
          ? Optional.of(Types.LongType.get())
          : Optional.empty();
    }
    if (type.isPrimitiveType() || (from.fields().isEmpty() && to.fields().isEmpty())) {
      return Optional.of(type);
    }
    List<NestedField> children = type.asNestedType().fields();
    if (to.kind() == Schema.Kind.RECORD || to.kind() == Schema.Kind.UNION) {
      return Optional.of(createStruct(migrateFields(from, to, children, resolver)));
    }
    Type element = children.get(children.size() - 1).type();
    if (to.kind() == Schema.Kind.MAP && hasTextKeys(from) != hasTextKeys(to)) {
      return Optional.empty();
    }
    if (to.kind() == Schema.Kind.MAP && !hasTextKeys(to)) {
      List<NestedField> entry = migrateFields(from, to, element.asStructType().fields(), resolver);
      return Optional.of(replaceElement(type, StructType.of(entry)));
    }
    int index = to.fields().size() - 1;
    return migrateType(getChild(from, index), getChild(to, index), element, resolver)
        .map(migrated -> replaceElement(type, migrated));
  }

  /** Returns {@code layout}, followed at each level by the fields that only {@code table} has. */
  static Type mergeTypes(Type table, Type layout) {
    if (!layout.isStructType()) {
      return layout.isPrimitiveType()
          ? layout
          : replaceElement(layout, mergeTypes(getElement(table), getElement(layout)));
    }
    List<NestedField> fields = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (NestedField field : layout.asStructType().fields()) {
      NestedField old = table.asStructType().field(field.fieldId());
      fields.add(
          old == null
              ? field
              : NestedField.optional(
                  field.fieldId(), field.name(), mergeTypes(old.type(), field.type()), old.doc()));
      names.add(field.name().toLowerCase(Locale.ROOT));
    }
    for (NestedField field : table.asStructType().fields()) {
      if (layout.asStructType().field(field.fieldId()) == null) {
        boolean isNameFree = names.add(field.name().toLowerCase(Locale.ROOT));
        fields.add(
            isNameFree
                ? field
                : NestedField.from(field)
                    .withName(field.name() + "_old" + field.fieldId())
                    .build());
      }
    }
    return StructType.of(fields);
  }

  /** Returns {@code layout} with the primitive types of {@code table}, which may be wider. */
  static Type widenType(Type layout, org.apache.iceberg.Schema table) {
    List<NestedField> fields = new ArrayList<>();
    for (NestedField field : layout.asNestedType().fields()) {
      Type type = table.findType(field.fieldId());
      if (type == null) {
        throw new ConnectorException(
            "column \"%s\" (id %d) was dropped from the table, so its records cannot be rebuilt"
                .formatted(field.name(), field.fieldId()));
      }
      fields.add(
          NestedField.optional(
              field.fieldId(),
              field.name(),
              type.isPrimitiveType() ? type : widenType(field.type(), table)));
    }
    return layout.isStructType()
        ? StructType.of(fields)
        : replaceElement(layout, fields.get(fields.size() - 1).type());
  }

  private static Type getElement(Type container) {
    return container.isMapType()
        ? container.asMapType().valueType()
        : container.asListType().elementType();
  }

  /** Replaces a list's element, a map's value, or the only field of a struct. */
  private static Type replaceElement(Type container, Type element) {
    int firstId = container.asNestedType().fields().get(0).fieldId();
    return switch (container.typeId()) {
      case LIST -> Types.ListType.ofOptional(firstId, element);
      case MAP ->
          Types.MapType.ofOptional(
              firstId, container.asMapType().valueId(), Types.StringType.get(), element);
      default -> StructType.of(NestedField.optional(firstId, VALUE, element));
    };
  }
}

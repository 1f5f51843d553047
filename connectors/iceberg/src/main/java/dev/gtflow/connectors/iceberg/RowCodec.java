package dev.gtflow.connectors.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.connectors.common.ConnectorException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Converts between encoded records and the values of the columns that {@link ColumnTypes} derives.
 * Not thread-safe.
 *
 * <p>A column cannot hold invalid UTF-8, nanoseconds, or a year outside 1 to 9999. It then gets the
 * nearest value, and the row's map of exact values gets the original. Its key is {@code N:FIELD},
 * where N counts the record's texts, instants and dates from 0.
 */
final class RowCodec {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long NON_ASCII_BITS = 0x8080808080808080L;
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private record Mapper(
      Supplier<? extends @Nullable Object> reader, Consumer<@Nullable Object> writer) {}

  private final Decoder decoder = new Decoder();
  private final Encoder encoder = new Encoder();
  private final Mapper[] columns;
  private Map<Object, Object> exactValues = Map.of();
  private int valueCount;

  RowCodec(Schema schema) {
    columns =
        schema.isByteSequence()
            ? new Mapper[] {createBytesMapper(ColumnTypes.VALUE, schema, /* hasLength= */ false)}
            : createMappers(ColumnTypes.wrapValue(schema));
  }

  int getColumnCount() {
    return columns.length;
  }

  /** Sets the first {@code columnCount} values of {@code row}, and returns the exact values. */
  Map<Object, Object> readColumns(Text record, Row row, int columnCount) {
    decoder.reset(record.getArray(), record.getOffset(), record.getLength());
    exactValues = Map.of();
    valueCount = 0;
    for (int index = 0; index < columnCount; index++) {
      row.set(index, columns[index].reader.get());
    }
    return exactValues;
  }

  /** Returns the record of a row. It is valid until the next call. */
  Text encodeRow(StructLike row, @Nullable Map<?, ?> exact) {
    encoder.reset();
    exactValues = exact == null ? Map.of() : new HashMap<>(exact);
    valueCount = 0;
    writeFields(columns, row);
    return Text.wrap(encoder.getArray(), 0, encoder.getLength());
  }

  /** Returns valid UTF-8 for a string column, in the class that Iceberg writes without encoding. */
  static CharSequence convertText(Text text) {
    return isValidText(text)
        ? new org.apache.avro.util.Utf8(text.toByteArray())
        : new org.apache.avro.util.Utf8(new String(text.toByteArray(), UTF_8));
  }

  private static boolean isValidText(Text text) {
    byte[] array = text.getArray();
    int index = text.getOffset();
    int end = index + text.getLength();
    long bits = 0;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      bits |= (long) WORDS.get(array, index);
    }
    for (; index < end; index++) {
      bits |= array[index];
    }
    return (bits & NON_ASCII_BITS) == 0 || Utf8.findUnpairedSurrogate(text.toString(), 0) < 0;
  }

  private Mapper[] createMappers(Schema schema) {
    return schema.fields().stream()
        .map(field -> createMapper(field.name(), field.schema()))
        .toArray(Mapper[]::new);
  }

  private Mapper createMapper(String name, Schema schema) {
    return switch (schema.kind()) {
      case BOOLEAN ->
          requireValue(name, decoder::readBoolean, value -> encoder.writeBoolean((Boolean) value));
      case INT ->
          requireValue(
              name, decoder::readInt, value -> encoder.writeLong(((Number) value).longValue()));
      case LONG -> requireValue(name, decoder::readLong, value -> encoder.writeLong((Long) value));
      case DOUBLE ->
          requireValue(name, decoder::readDouble, value -> encoder.writeDouble((Double) value));
      case FLOAT, UUID -> createValueMapper(name, schema, value -> value, value -> value);
      case DECIMAL ->
          createValueMapper(
              name,
              schema,
              value -> formatDecimal((BigDecimal) value),
              value -> new BigDecimal(value.toString()));
      case DURATION ->
          createValueMapper(
              name, schema, Object::toString, value -> Duration.parse(value.toString()));
      case INSTANT ->
          createValueMapper(
              name,
              schema,
              value -> convertInstant(name, (Instant) value),
              value ->
                  findExactValue(name)
                      .map(Instant::parse)
                      .orElseGet(() -> Times.toInstant((Long) value)));
      case DATE ->
          createValueMapper(
              name,
              schema,
              value -> convertDate(name, (LocalDate) value),
              value ->
                  findExactValue(name)
                      .map(LocalDate::parse)
                      .orElseGet(() -> LocalDate.ofEpochDay((Integer) value)));
      case STRING, BYTES -> createBytesMapper(name, schema, /* hasLength= */ true);
      case ENUM ->
          requireValue(
              name,
              () -> schema.constants().get((int) decoder.readUnsigned()),
              value -> writeOrdinal(name, schema.constants().indexOf(value.toString())));
      case OPTIONAL -> createOptionalMapper(name, ColumnTypes.getChild(schema, 0));
      case LIST -> createListMapper(name, createMapper(name, ColumnTypes.getChild(schema, 0)));
      case MAP ->
          ColumnTypes.hasTextKeys(schema)
              ? createTextMapMapper(name, schema)
              : createListMapper(name, createStructMapper(name, createMappers(schema)));
      case RECORD -> createStructMapper(name, createMappers(schema));
      case UNION -> createUnionMapper(name, createMappers(schema));
    };
  }

  private static Mapper requireValue(
      String name, Supplier<Object> reader, Consumer<Object> writer) {
    return new Mapper(
        reader,
        value -> {
          if (value == null) {
            throw new ConnectorException(
                "a row has null in column \"" + name + "\", whose field is not optional");
          }
          writer.accept(value);
        });
  }

  private Mapper createValueMapper(
      String name, Schema schema, UnaryOperator<Object> toColumn, UnaryOperator<Object> toValue) {
    Codec<Object> codec = Encodings.getValueCodec(schema.kind());
    return requireValue(
        name,
        () -> toColumn.apply(codec.read(decoder)),
        value -> codec.write(encoder, toValue.apply(value)));
  }

  private static String formatDecimal(BigDecimal value) {
    return value.scale() < 0 ? value.toString() : value.toPlainString();
  }

  private long convertInstant(String name, Instant time) {
    long micros = Times.convertInstant(time);
    boolean isExact = micros != Times.NONE && Times.toInstant(micros).equals(time);
    countValue(name, isExact ? null : time.toString());
    return micros != Times.NONE
        ? micros
        : Times.convertInstant(
            time.isBefore(Times.MIN_INSTANT) ? Times.MIN_INSTANT : Times.MAX_INSTANT);
  }

  private int convertDate(String name, LocalDate date) {
    long day = Math.max(MIN_DAY, Math.min(MAX_DAY, date.toEpochDay()));
    countValue(name, day == date.toEpochDay() ? null : date.toString());
    return (int) day;
  }

  private Mapper createBytesMapper(String name, Schema schema, boolean hasLength) {
    boolean isText = schema.kind() == Schema.Kind.STRING;
    return requireValue(
        name,
        () -> {
          Text bytes = decoder.readRaw(hasLength ? decoder.readLength() : decoder.getRemaining());
          if (!isText) {
            return ByteBuffer.wrap(bytes.toByteArray());
          }
          boolean isValid = isValidText(bytes);
          countValue(name, isValid ? null : encodeBase64(bytes));
          return isValid ? new org.apache.avro.util.Utf8(bytes.toByteArray()) : convertText(bytes);
        },
        value -> {
          byte[] bytes =
              isText
                  ? findExactValue(name)
                      .map(Base64.getDecoder()::decode)
                      .orElseGet(() -> value.toString().getBytes(UTF_8))
                  : ByteBuffers.toByteArray((ByteBuffer) value);
          if (hasLength) {
            encoder.writeUnsigned(bytes.length);
          }
          encoder.writeRaw(bytes, 0, bytes.length);
        });
  }

  private static String encodeBase64(Text bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  private Mapper createOptionalMapper(String name, Schema schema) {
    Mapper element =
        schema.kind() == Schema.Kind.OPTIONAL
            ? createStructMapper(name, createMapper(name, schema))
            : createMapper(name, schema);
    return new Mapper(
        () -> decoder.readBoolean() ? element.reader.get() : null,
        value -> {
          encoder.writeBoolean(value != null);
          if (value != null) {
            element.writer.accept(value);
          }
        });
  }

  private Mapper createListMapper(String name, Mapper element) {
    return requireValue(
        name,
        () -> {
          List<@Nullable Object> elements = new ArrayList<>();
          for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
            elements.add(element.reader.get());
          }
          return elements;
        },
        value -> {
          encoder.writeUnsigned(((List<?>) value).size());
          ((List<?>) value).forEach(element.writer);
        });
  }

  private Mapper createTextMapMapper(String name, Schema schema) {
    Mapper key = createMapper(name, ColumnTypes.getChild(schema, 0));
    Mapper element = createMapper(name, ColumnTypes.getChild(schema, 1));
    return requireValue(
        name,
        () -> {
          Map<String, @Nullable Object> entries = new LinkedHashMap<>();
          for (long remaining = decoder.readUnsigned(); remaining > 0; remaining--) {
            Text bytes = decoder.readRaw(decoder.readLength());
            String text = new String(bytes.toByteArray(), UTF_8);
            boolean isExact = isValidText(bytes) && !entries.containsKey(text);
            // Different invalid keys can have the same replacement.
            while (entries.containsKey(text)) {
              text = text + REPLACEMENT_CHARACTER + entries.size();
            }
            countValue(name, isExact ? null : encodeBase64(bytes));
            entries.put(text, element.reader.get());
          }
          return entries;
        },
        value -> {
          encoder.writeUnsigned(((Map<?, ?>) value).size());
          ((Map<?, ?>) value)
              .forEach(
                  (entryKey, entryValue) -> {
                    key.writer.accept(entryKey);
                    element.writer.accept(entryValue);
                  });
        });
  }

  private static Mapper createStructMapper(String name, Mapper... fields) {
    return requireValue(
        name,
        () -> {
          Row row = new Row(Math.max(1, fields.length));
          for (int index = 0; index < fields.length; index++) {
            row.set(index, fields[index].reader.get());
          }
          return row;
        },
        value -> writeFields(fields, (StructLike) value));
  }

  private static void writeFields(Mapper[] fields, StructLike row) {
    for (int index = 0; index < fields.length; index++) {
      fields[index].writer.accept(row.get(index, Object.class));
    }
  }

  private Mapper createUnionMapper(String name, Mapper[] members) {
    return requireValue(
        name,
        () -> {
          Row row = new Row(members.length);
          int ordinal = (int) decoder.readUnsigned();
          row.set(ordinal, members[ordinal].reader.get());
          return row;
        },
        value -> {
          StructLike row = (StructLike) value;
          int ordinal = members.length - 1;
          while (ordinal >= 0 && row.get(ordinal, Object.class) == null) {
            ordinal--;
          }
          writeOrdinal(name, ordinal);
          members[ordinal].writer.accept(row.get(ordinal, Object.class));
        });
  }

  private void writeOrdinal(String name, int ordinal) {
    if (ordinal < 0) {
      throw new ConnectorException(
          "a row has an unknown constant or subtype in column \"" + name + "\"");
    }
    encoder.writeUnsigned(ordinal);
  }

  /** Counts a value that may be inexact, and stores {@code exactValue} if it is. */
  private void countValue(String name, @Nullable String exactValue) {
    if (exactValue != null) {
      if (exactValues.isEmpty()) {
        exactValues = new LinkedHashMap<>();
      }
      exactValues.put(valueCount + ":" + name, exactValue);
    }
    valueCount++;
  }

  private Optional<String> findExactValue(String name) {
    int index = valueCount++;
    return exactValues.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(exactValues.get(index + ":" + name)).map(Object::toString);
  }
}

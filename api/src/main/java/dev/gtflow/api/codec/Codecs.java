package dev.gtflow.api.codec;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standard codecs. */
public final class Codecs {
  public static final Codec<Boolean> BOOLEAN =
      new FunctionCodec<>(
          Schema.ofScalar(Schema.Kind.BOOLEAN), Encoder::writeBoolean, Decoder::readBoolean);
  public static final Codec<Integer> INT =
      new FunctionCodec<>(Schema.ofScalar(Schema.Kind.INT), Encoder::writeInt, Decoder::readInt);
  public static final Codec<Long> LONG = new LongCodec(Schema.ofScalar(Schema.Kind.LONG));
  public static final Codec<Double> DOUBLE =
      new FunctionCodec<>(
          Schema.ofScalar(Schema.Kind.DOUBLE), Encoder::writeDouble, Decoder::readDouble);

  /** Text as zero-copy views. This is the codec of line sources. */
  public static final Codec<Text> TEXT = new TextCodec(Schema.ofScalar(Schema.Kind.STRING));

  public static final Codec<String> STRING = new StringCodec();
  public static final Codec<byte[]> BYTES =
      ofConverted(
          new TextCodec(Schema.ofScalar(Schema.Kind.BYTES)),
          Text::toByteArray,
          bytes -> Text.wrap(bytes, 0, bytes.length));

  public static final Codec<Float> FLOAT = ValueTypes.FLOAT;

  /** Keeps the scale, so 1.0 and 1.00 are different keys, as they are under {@code equals}. */
  public static final Codec<BigDecimal> DECIMAL = ValueTypes.DECIMAL;

  public static final Codec<Instant> INSTANT = ValueTypes.INSTANT;
  public static final Codec<LocalDate> DATE = ValueTypes.DATE;
  public static final Codec<Duration> DURATION = ValueTypes.DURATION;
  public static final Codec<UUID> UUID = ValueTypes.UNIQUE_ID;

  private Codecs() {}

  /**
   * Returns the codec of a Java record. Components may have the type of any constant of this class,
   * or be enums, records, sealed interfaces of records, and Optional, List, Set or Map of these.
   * Only a component with a {@code @Nullable} annotation may be null.
   */
  public static <T extends Record> Codec<T> ofRecord(Class<T> type) {
    return new RecordCodecFactory().createRecordCodec(type);
  }

  /** Returns the codec of a sealed interface whose implementations are records. */
  public static <T> Codec<T> ofSealed(Class<T> type) {
    return new RecordCodecFactory().createUnionCodec(type);
  }

  /** Returns a set codec whose bytes do not depend on the set's iteration order. */
  public static <T> Codec<Set<T>> ofSet(Codec<T> elementCodec) {
    return CompositeCodecs.ofSet(elementCodec);
  }

  /** Returns a codec that stores {@code T} as {@code S}, such as a Currency as a string. */
  public static <S, T> Codec<T> ofConverted(
      Codec<S> storedCodec, Function<S, T> fromStored, Function<T, S> toStored) {
    return new ConvertedCodec<>(storedCodec, fromStored, toStored);
  }

  /**
   * Returns a codec whose record form is the one that its schema describes, as sources and sinks
   * need. That is {@code codec}, unless it is a custom codec of text or bytes that implements only
   * the field form.
   */
  public static <T> Codec<T> normalize(Codec<T> codec) {
    return NormalizedCodec.isNeeded(codec) ? new NormalizedCodec<>(codec) : codec;
  }

  /** Returns the codec of an enum class. */
  public static <T> Codec<T> ofEnum(Class<T> type) {
    if (!type.isEnum()) {
      throw new CodecException(type.getName() + " is not an enum");
    }
    T[] constants = type.getEnumConstants();
    String name = type.getSimpleName();
    List<String> names = Stream.of(constants).map(constant -> ((Enum<?>) constant).name()).toList();
    return new FunctionCodec<>(
        new Schema(Schema.Kind.ENUM, name, List.of(), names),
        (encoder, value) -> encoder.writeUnsigned(((Enum<?>) value).ordinal()),
        decoder -> constants[decoder.readOrdinal(name, constants.length)]);
  }

  public static <T> Codec<Optional<T>> ofOptional(Codec<T> elementCodec) {
    return new FunctionCodec<>(
        createContainerSchema(
            Schema.Kind.OPTIONAL, new Schema.Field("element", elementCodec.getSchema())),
        (encoder, value) -> {
          encoder.writeBoolean(value.isPresent());
          if (value.isPresent()) {
            elementCodec.write(encoder, value.get());
          }
        },
        decoder ->
            decoder.readBoolean() ? Optional.of(elementCodec.read(decoder)) : Optional.empty(),
        elementCodec.hasImmutableValues() ? null : value -> value.map(elementCodec::copy),
        value -> value.isPresent() ? 1 + elementCodec.checkValue(value.get()) : 1,
        List.of(elementCodec));
  }

  public static <T> Codec<List<T>> ofList(Codec<T> elementCodec) {
    return new FunctionCodec<>(
        createContainerSchema(
            Schema.Kind.LIST, new Schema.Field("element", elementCodec.getSchema())),
        (encoder, list) -> {
          encoder.writeUnsigned(list.size());
          list.forEach(element -> elementCodec.write(encoder, element));
        },
        decoder -> {
          int elementCount = decoder.readLength();
          List<T> list = new ArrayList<>(elementCount);
          for (int index = 0; index < elementCount; index++) {
            list.add(elementCodec.read(decoder));
          }
          return Collections.unmodifiableList(list);
        },
        list -> copyList(list, elementCodec),
        list -> checkValues(list, elementCodec),
        List.of(elementCodec));
  }

  /** Returns a map codec that preserves iteration order. */
  public static <K, V> Codec<Map<K, V>> ofMap(Codec<K> keyCodec, Codec<V> valueCodec) {
    return new FunctionCodec<>(
        createContainerSchema(
            Schema.Kind.MAP,
            new Schema.Field("key", keyCodec.getSchema()),
            new Schema.Field("value", valueCodec.getSchema())),
        (encoder, map) -> {
          encoder.writeUnsigned(map.size());
          for (Map.Entry<K, V> entry : map.entrySet()) {
            keyCodec.write(encoder, entry.getKey());
            valueCodec.write(encoder, entry.getValue());
          }
        },
        decoder -> {
          Map<K, V> map = new LinkedHashMap<>();
          for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
            map.put(keyCodec.read(decoder), valueCodec.read(decoder));
          }
          return Collections.unmodifiableMap(map);
        },
        map -> {
          Map<K, V> copy = new LinkedHashMap<>();
          map.forEach((key, value) -> copy.put(keyCodec.copy(key), valueCodec.copy(value)));
          return Collections.unmodifiableMap(copy);
        },
        map -> checkValues(map.keySet(), keyCodec) + checkValues(map.values(), valueCodec),
        List.of(keyCodec, valueCodec));
  }

  static <T> long checkValues(Collection<T> values, Codec<T> codec) {
    long maxBytes = Encoder.MAX_NUMBER_BYTES;
    for (T value : values) {
      maxBytes += codec.checkValue(value);
    }
    return maxBytes;
  }

  static long checkScalar(Object value) {
    Objects.requireNonNull(value, "cannot encode null");
    return Encoder.MAX_NUMBER_BYTES;
  }

  private static <T> List<T> copyList(List<T> list, Codec<T> elementCodec) {
    List<T> copy = new ArrayList<>(list);
    if (!elementCodec.hasImmutableValues()) {
      copy.replaceAll(elementCodec::copy);
    }
    return Collections.unmodifiableList(copy);
  }

  private static Schema createContainerSchema(Schema.Kind kind, Schema.Field... fields) {
    return new Schema(kind, kind.name().toLowerCase(Locale.ROOT), List.of(fields), List.of());
  }

  // The implementations are records because the JIT compiler constant-folds record fields.
  record FunctionCodec<T>(
      Schema schema,
      BiConsumer<Encoder, T> writer,
      Function<Decoder, T> reader,
      @Nullable UnaryOperator<T> copier,
      ToLongFunction<T> checker,
      List<Codec<?>> elementCodecs)
      implements Codec<T> {
    FunctionCodec(Schema schema, BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
      this(schema, writer, reader, null, Codecs::checkScalar, List.of());
    }

    @Override
    public long checkValue(T value) {
      return checker.applyAsLong(value);
    }

    @Override
    @SuppressWarnings("NullAway") // Only checking and encoding refuse nulls.
    public T copy(T value) {
      return copier == null || value == null ? value : copier.apply(value);
    }

    @Override
    public boolean hasImmutableValues() {
      return copier == null;
    }

    @Override
    public Schema getSchema() {
      return schema;
    }

    @Override
    public void write(Encoder encoder, T value) {
      writer.accept(encoder, value);
    }

    @Override
    public T read(Decoder decoder) {
      return reader.apply(decoder);
    }
  }
}

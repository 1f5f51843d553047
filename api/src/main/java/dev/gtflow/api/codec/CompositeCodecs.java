package dev.gtflow.api.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the codecs of sets, nullable components and sealed interfaces. */
final class CompositeCodecs {
  private CompositeCodecs() {}

  /** Sorts by encoding, because the iteration order of a set may differ between JVMs. */
  static <T> Codec<Set<T>> ofSet(Codec<T> elementCodec) {
    Codec<List<T>> listCodec = Codecs.ofList(elementCodec);
    Function<Set<T>, List<T>> sorter =
        set -> {
          Map<byte[], T> sorted = new TreeMap<>(Arrays::compareUnsigned);
          set.forEach(element -> sorted.put(elementCodec.encode(element), element));
          return new ArrayList<>(sorted.values());
        };
    return new Codecs.FunctionCodec<Set<T>>(
        new Schema(Schema.Kind.LIST, "set", listCodec.getSchema().fields(), List.of()),
        (encoder, set) -> listCodec.write(encoder, sorter.apply(set)),
        decoder -> Collections.unmodifiableSet(new LinkedHashSet<>(listCodec.read(decoder))),
        set -> Collections.unmodifiableSet(new LinkedHashSet<>(listCodec.copy(sorter.apply(set)))),
        set -> Codecs.checkValues(set, elementCodec),
        List.of(elementCodec));
  }

  /** Has the schema and bytes of an Optional. */
  record NullableCodec<T>(Codec<T> elementCodec) implements Codec<T> {
    @Override
    public Schema getSchema() {
      return Codecs.ofOptional(elementCodec).getSchema();
    }

    @Override
    public void write(Encoder encoder, @Nullable T value) {
      encoder.writeBoolean(value != null);
      if (value != null) {
        elementCodec.write(encoder, value);
      }
    }

    @Override
    @SuppressWarnings("NullAway") // Only a component that is declared nullable has this codec.
    public T read(Decoder decoder) {
      return decoder.readBoolean() ? elementCodec.read(decoder) : null;
    }

    @Override
    @SuppressWarnings("NullAway") // As above.
    public T copy(@Nullable T value) {
      return value == null ? null : elementCodec.copy(value);
    }

    @Override
    public long checkValue(@Nullable T value) {
      return value == null ? 1 : 1 + elementCodec.checkValue(value);
    }

    @Override
    public boolean hasImmutableValues() {
      return elementCodec.hasImmutableValues();
    }
  }

  /** The codec of a sealed interface, with a codec for each of its record classes. */
  record UnionCodec<T>(Class<T> type, List<Class<?>> classes, List<Codec<T>> codecs)
      implements Codec<T> {
    @Override
    public Schema getSchema() {
      return new Schema(
          Schema.Kind.UNION,
          type.getSimpleName(),
          codecs.stream()
              .map(Codec::getSchema)
              .map(schema -> new Schema.Field(schema.name(), schema))
              .toList(),
          List.of());
    }

    @Override
    public void write(Encoder encoder, T value) {
      int index = classes.indexOf(value.getClass());
      encoder.writeUnsigned(index);
      codecs.get(index).write(encoder, value);
    }

    @Override
    public T read(Decoder decoder) {
      return codecs.get(decoder.readOrdinal(type.getName(), codecs.size())).read(decoder);
    }

    @Override
    public T copy(T value) {
      return codecs.get(classes.indexOf(value.getClass())).copy(value);
    }

    @Override
    public long checkValue(T value) {
      return Encoder.MAX_NUMBER_BYTES
          + codecs.get(classes.indexOf(value.getClass())).checkValue(value);
    }

    @Override
    public boolean hasImmutableValues() {
      return codecs.stream().allMatch(Codec::hasImmutableValues);
    }
  }
}

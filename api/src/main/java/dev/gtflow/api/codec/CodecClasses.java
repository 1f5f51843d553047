package dev.gtflow.api.codec;

import java.util.Map;
import java.util.Optional;

/** Tells the runtime what it may assume about the values of standard codecs. */
public final class CodecClasses {
  private static final Map<Codec<?>, Class<?>> SCALAR_CLASSES =
      Map.of(
          Codecs.BOOLEAN,
          Boolean.class,
          Codecs.INT,
          Integer.class,
          Codecs.LONG,
          Long.class,
          Codecs.DOUBLE,
          Double.class);

  private CodecClasses() {}

  /** Returns the class from which a standard codec of a record or a number is derived. */
  public static Optional<Class<?>> findValueClass(Codec<?> codec) {
    if (hasNullableComponent(codec)) {
      // Its schema has an optional that its declared types do not show.
      return Optional.empty();
    }
    return Optional.ofNullable(
        codec instanceof RecordCodec<?> record ? record.type : SCALAR_CLASSES.get(codec));
  }

  private static boolean hasNullableComponent(Codec<?> codec) {
    if (codec instanceof RecordCodec<?> record) {
      return record.componentCodecs.stream().anyMatch(CodecClasses::hasNullableComponent);
    }
    return codec instanceof Codecs.FunctionCodec<?> function
        ? function.elementCodecs().stream().anyMatch(CodecClasses::hasNullableComponent)
        : codec instanceof CompositeCodecs.NullableCodec;
  }

  /** Returns whether a copy of a value is cheap, and holds no view of other bytes. */
  public static boolean isCacheable(Codec<?> codec) {
    if (codec instanceof RecordCodec<?> record) {
      return record.componentCodecs.stream().allMatch(CodecClasses::isCacheable);
    }
    return codec instanceof Codecs.FunctionCodec<?> function
        ? function.elementCodecs().stream().allMatch(CodecClasses::isCacheable)
        : codec instanceof StringCodec || codec instanceof LongCodec;
  }
}

package dev.gtflow.api.codec;

import java.lang.invoke.MethodHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The codec of a Java record. {@link CompiledRecordCodec} adds the two directions. */
abstract class RecordCodec<T> implements Codec<T> {
  final Class<T> type;
  final List<Codec<?>> componentCodecs;
  private final Schema schema;

  /** Of type {@code (Object)Object}, or null if all components are immutable. */
  private final @Nullable MethodHandle copier;

  RecordCodec(
      Class<T> type, Schema schema, @Nullable MethodHandle copier, List<Codec<?>> componentCodecs) {
    this.type = type;
    this.schema = schema;
    this.copier = copier;
    this.componentCodecs = componentCodecs;
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  @SuppressWarnings("NullAway") // Only checking and encoding refuse nulls.
  public T copy(T value) {
    try {
      return copier == null || value == null
          ? value
          : type.cast((Object) copier.invokeExact((Object) value));
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot copy " + schema.name(), e);
    }
  }

  @Override
  public boolean hasImmutableValues() {
    return copier == null;
  }

  CodecException createNullError(NullPointerException cause) {
    return new CodecException(
        "cannot encode null in "
            + schema.name()
            + "; use Optional for a component that may be absent",
        cause);
  }
}

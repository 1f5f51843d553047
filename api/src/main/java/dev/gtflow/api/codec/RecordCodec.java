package dev.gtflow.api.codec;

import java.lang.invoke.MethodHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a Java record. Each direction is one method handle tree, which the JIT compiler
 * turns into straight-line code without reflection or boxing.
 *
 * @param writer of type {@code (Encoder, Object)void}
 * @param reader of type {@code (Decoder)Object}
 * @param copier of type {@code (Object)Object}, or null if all components are immutable
 */
record RecordCodec<T>(
    Class<T> type,
    Schema schema,
    MethodHandle writer,
    MethodHandle reader,
    @Nullable MethodHandle copier,
    List<Codec<?>> componentCodecs)
    implements Codec<T> {
  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public void write(Encoder encoder, T value) {
    try {
      writer.invokeExact(encoder, (Object) value);
    } catch (NullPointerException e) {
      throw new CodecException(
          "cannot encode null in "
              + schema.name()
              + "; use Optional for a component that may be absent",
          e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot encode " + schema.name(), e);
    }
  }

  @Override
  public T read(Decoder decoder) {
    try {
      return type.cast((Object) reader.invokeExact(decoder));
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot decode " + schema.name(), e);
    }
  }

  @Override
  @SuppressWarnings("NullAway") // Fused stages may exchange nulls, which only encoding refuses.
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
}

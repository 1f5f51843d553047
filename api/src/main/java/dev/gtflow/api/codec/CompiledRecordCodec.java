package dev.gtflow.api.codec;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each record class gets a copy of this class, whose class data is a method handle tree for each
 * direction. As constants, the JIT compiler inlines them into the caller as straight-line code.
 */
final class CompiledRecordCodec<T> extends RecordCodec<T> {
  /** Of type {@code (Encoder, Object)void}. */
  private static final MethodHandle WRITER = getHandle(0);

  /** Of type {@code (Decoder)Object}. */
  private static final MethodHandle READER = getHandle(1);

  /** Of type {@code (Object)long}. */
  private static final MethodHandle CHECKER = getHandle(2);

  CompiledRecordCodec(
      Class<T> type, Schema schema, @Nullable MethodHandle copier, List<Codec<?>> componentCodecs) {
    super(type, schema, copier, componentCodecs);
  }

  @Override
  public void write(Encoder encoder, T value) {
    try {
      WRITER.invokeExact(encoder, (Object) value);
    } catch (NullPointerException e) {
      throw createNullError(e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot encode " + getSchema().name(), e);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The handle calls the record's constructor.
  public T read(Decoder decoder) {
    try {
      return (T) (Object) READER.invokeExact(decoder);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot decode " + getSchema().name(), e);
    }
  }

  @Override
  public long checkValue(T value) {
    try {
      return (long) CHECKER.invokeExact((Object) Objects.requireNonNull(value));
    } catch (NullPointerException e) {
      throw createNullError(e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new CodecException("cannot encode " + getSchema().name(), e);
    }
  }

  // All codecs share the inherited methods, whose calls are therefore megamorphic.
  @Override
  public void writeRecord(Encoder encoder, T value) {
    write(encoder, value);
  }

  @Override
  public T readRecord(Decoder decoder) {
    return read(decoder);
  }

  private static MethodHandle getHandle(int index) {
    try {
      return MethodHandles.classDataAt(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, MethodHandle.class, index);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the class data of a record codec", e);
    }
  }
}

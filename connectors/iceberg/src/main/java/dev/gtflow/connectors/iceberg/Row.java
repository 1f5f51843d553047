package dev.gtflow.connectors.iceberg;

import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** The values of a struct, in Iceberg's internal representation. */
record Row(@Nullable Object[] values) implements StructLike {
  Row(int size) {
    this(new Object[size]);
  }

  @Override
  public int size() {
    return values.length;
  }

  @Override
  public <T> @Nullable T get(int index, Class<T> type) {
    return type.cast(values[index]);
  }

  @Override
  public <T> void set(int index, @Nullable T value) {
    values[index] = value;
  }
}

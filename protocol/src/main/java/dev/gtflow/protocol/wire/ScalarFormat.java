package dev.gtflow.protocol.wire;

import java.lang.invoke.MethodType;
import java.util.Optional;
import java.util.Set;

/**
 * Encodes a primitive value, a string or a byte string. One class serves them all, so that the
 * compiler can inline it: messages are rare, and each virtual call misses the caches.
 *
 * @param type the boxed type
 */
record ScalarFormat(Class<?> type) implements ValueFormat {
  private static final Set<Class<?>> TYPES =
      Set.of(Long.class, Integer.class, Boolean.class, Bytes.class, String.class, Double.class);

  static Optional<ValueFormat> findFormat(Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    return TYPES.contains(boxedType) ? Optional.of(new ScalarFormat(boxedType)) : Optional.empty();
  }

  @Override
  public void write(WireWriter writer, Object value) {
    if (type == Long.class) {
      writer.writeSignedVarLong((Long) value);
    } else if (type == Integer.class) {
      writer.writeSignedVarLong((Integer) value);
    } else if (type == Boolean.class) {
      writer.writeBoolean((Boolean) value);
    } else if (type == Bytes.class) {
      writer.writeBytes((Bytes) value);
    } else if (type == String.class) {
      writer.writeString((String) value);
    } else {
      writer.writeLong(Double.doubleToRawLongBits((Double) value));
    }
  }

  @Override
  public Object read(WireReader reader, int depth) {
    if (type == Long.class) {
      return reader.readSignedVarLong();
    } else if (type == Integer.class) {
      return (int) reader.readSignedVarLong();
    } else if (type == Boolean.class) {
      return reader.readBoolean();
    } else if (type == Bytes.class) {
      return reader.readBytes();
    } else if (type == String.class) {
      return reader.readString();
    }
    return Double.longBitsToDouble(reader.readLong());
  }
}

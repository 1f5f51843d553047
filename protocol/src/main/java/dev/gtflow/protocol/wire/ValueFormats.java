package dev.gtflow.protocol.wire;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Maps each declared type that {@link WireFormat} supports to its encoding at one level. */
final class ValueFormats {
  private static final List<ValueFormats> LEVELS =
      IntStream.rangeClosed(FormatLevel.V1, FormatLevel.CURRENT)
          .mapToObj(ValueFormats::new)
          .toList();

  private final int level;
  private final ClassValue<ValueFormat> classFormats =
      new ClassValue<>() {
        @Override
        protected ValueFormat computeValue(Class<?> type) {
          return createClassFormat(type);
        }
      };

  private interface Decoder {
    Object read(WireReader reader, int depth);
  }

  private ValueFormats(int level) {
    this.level = level;
  }

  static ValueFormats forLevel(int level) {
    FormatVersions.requireVersion("a record", level, FormatLevel.V1, FormatLevel.CURRENT);
    return LEVELS.get(level - FormatLevel.V1);
  }

  ValueFormat getFormat(Type type) {
    if (type instanceof Class<?> plainType) {
      return classFormats.get(plainType);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return createListFormat(getFormat(arguments[0]));
      } else if (generic.getRawType().equals(Optional.class)) {
        return createOptionalFormat(getFormat(arguments[0]));
      } else if (generic.getRawType().equals(Map.class)) {
        return createMapFormat(getFormat(arguments[0]), getFormat(arguments[1]));
      }
    }
    throw new IllegalArgumentException("type " + type + " has no wire format");
  }

  private ValueFormat createClassFormat(Class<?> type) {
    if (type == boolean.class || type == Boolean.class) {
      return combine(
          (out, value) -> out.writeBoolean((Boolean) value), (in, depth) -> in.readBoolean());
    } else if (type == int.class || type == Integer.class) {
      return combine(
          (out, value) -> out.writeSignedVarLong((Integer) value),
          (in, depth) -> (int) in.readSignedVarLong());
    } else if (type == long.class || type == Long.class) {
      return combine(
          (out, value) -> out.writeSignedVarLong((Long) value),
          (in, depth) -> in.readSignedVarLong());
    } else if (type == double.class || type == Double.class) {
      return combine(
          (out, value) -> out.writeFixedLong(Double.doubleToRawLongBits((Double) value)),
          (in, depth) -> Double.longBitsToDouble(in.readFixedLong()));
    } else if (type == String.class) {
      return combine(
          (out, value) -> out.writeString((String) value), (in, depth) -> in.readString());
    } else if (type == Bytes.class) {
      return combine((out, value) -> out.writeBytes((Bytes) value), (in, depth) -> in.readBytes());
    } else if (type == byte[].class) {
      return combine(
          (out, value) -> out.writeBytes(Bytes.wrap((byte[]) value)),
          (in, depth) -> in.readBytes().toArray());
    } else if (type == long[].class) {
      return combine((out, value) -> writeLongs(out, (long[]) value), (in, depth) -> readLongs(in));
    } else if (type == int[].class) {
      return combine(
          (out, value) -> writeLongs(out, Arrays.stream((int[]) value).asLongStream().toArray()),
          (in, depth) -> Arrays.stream(readLongs(in)).mapToInt(value -> (int) value).toArray());
    } else if (type.isEnum()) {
      Map<Integer, Object> constants = new HashMap<>();
      for (Object constant : type.getEnumConstants()) {
        constants.put(((Enum<?>) constant).ordinal(), constant);
      }
      return combine(
          (out, value) -> out.writeVarInt(((Enum<?>) value).ordinal()),
          (in, depth) -> readAlternative(in, constants, type));
    } else if (type.isRecord()) {
      return new RecordFormat(type, level);
    } else if (type.isSealed()) {
      return createSealedFormat(type);
    }
    throw new IllegalArgumentException("type " + type.getName() + " has no wire format");
  }

  private ValueFormat createSealedFormat(Class<?> type) {
    Map<Integer, Class<?>> subtypes = new HashMap<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      Tag tag = subtype.getAnnotation(Tag.class);
      if (tag == null || !subtype.isRecord() || subtypes.put(tag.value(), subtype) != null) {
        throw new IllegalArgumentException(
            subtype.getName() + " must be a record with a unique @Tag");
      }
    }
    return combine(
        (out, value) -> {
          out.writeVarInt(value.getClass().getAnnotation(Tag.class).value());
          getFormat(value.getClass()).write(out, value);
        },
        (in, depth) -> getFormat(readAlternative(in, subtypes, type)).read(in, depth));
  }

  private static ValueFormat createListFormat(ValueFormat elementFormat) {
    return combine(
        (out, value) -> {
          List<?> elements = (List<?>) value;
          out.writeVarInt(elements.size());
          for (Object element : elements) {
            elementFormat.write(out, element);
          }
        },
        (in, depth) -> {
          List<Object> elements = new ArrayList<>();
          for (int remaining = in.readCount(); remaining > 0; remaining--) {
            elements.add(elementFormat.read(in, depth));
          }
          return List.copyOf(elements);
        });
  }

  private static ValueFormat createOptionalFormat(ValueFormat contentFormat) {
    return combine(
        (out, value) -> {
          Optional<?> optional = (Optional<?>) value;
          out.writeBoolean(optional.isPresent());
          optional.ifPresent(content -> contentFormat.write(out, content));
        },
        (in, depth) ->
            in.readBoolean() ? Optional.of(contentFormat.read(in, depth)) : Optional.empty());
  }

  private static ValueFormat createMapFormat(ValueFormat keyFormat, ValueFormat valueFormat) {
    return combine(
        (out, value) -> {
          Map<?, ?> entries = (Map<?, ?>) value;
          out.writeVarInt(entries.size());
          for (Map.Entry<?, ?> entry : entries.entrySet()) {
            keyFormat.write(out, entry.getKey());
            valueFormat.write(out, entry.getValue());
          }
        },
        (in, depth) -> {
          Map<Object, Object> entries = new LinkedHashMap<>();
          for (int remaining = in.readCount(); remaining > 0; remaining--) {
            entries.put(keyFormat.read(in, depth), valueFormat.read(in, depth));
          }
          return Collections.unmodifiableMap(entries);
        });
  }

  private static void writeLongs(WireWriter writer, long[] values) {
    writer.writeVarInt(values.length);
    for (long value : values) {
      writer.writeSignedVarLong(value);
    }
  }

  private static long[] readLongs(WireReader reader) {
    long[] values = new long[reader.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = reader.readSignedVarLong();
    }
    return values;
  }

  private static <T> T readAlternative(
      WireReader reader, Map<Integer, T> alternatives, Class<?> type) {
    int tag = reader.readVarInt();
    T alternative = alternatives.get(tag);
    if (alternative == null) {
      throw new MalformedDataException(type.getSimpleName() + " has no alternative " + tag);
    }
    return alternative;
  }

  private static ValueFormat combine(BiConsumer<WireWriter, Object> encoder, Decoder decoder) {
    return new ValueFormat() {
      @Override
      public void write(WireWriter writer, Object value) {
        encoder.accept(writer, value);
      }

      @Override
      public Object read(WireReader reader, int depth) {
        return decoder.read(reader, depth);
      }
    };
  }
}

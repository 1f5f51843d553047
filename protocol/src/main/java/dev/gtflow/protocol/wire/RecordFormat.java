package dev.gtflow.protocol.wire;

import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. */
final class RecordFormat implements ValueFormat {
  private static final int MAX_DEPTH = 64;

  /** Every format decodes zeros as its empty value, which an absent component gets. */
  private static final Bytes ZEROS = Bytes.wrap(new byte[256]);

  private final Class<?> type;
  private final int level;
  private final Constructor<?> constructor;
  private final Field[] fields;
  private final boolean[] isNullable;
  private final boolean[] isAbsent;
  private volatile ValueFormat @Nullable [] formats;

  RecordFormat(Class<?> type, int level) {
    this.type = type;
    this.level = level;
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes = new Class<?>[components.length];
    fields = new Field[components.length];
    isNullable = new boolean[components.length];
    isAbsent = new boolean[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        componentTypes[index] = components[index].getType();
        // Unlike accessor methods, fields are read without generating a class for each.
        fields[index] = type.getDeclaredField(components[index].getName());
        fields[index].setAccessible(true);
        isNullable[index] =
            components[index].getAnnotatedType().isAnnotationPresent(Nullable.class);
        isAbsent[index] = getFirstLevel(components[index]) > level;
      }
      constructor = type.getDeclaredConstructor(componentTypes);
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access record " + type.getName(), e);
    }
  }

  @Override
  public void write(WireWriter writer, Object value) {
    writeComponents(writer, value, 0, fields.length);
  }

  /** Writes the components from {@code startIndex} up to {@code endIndex}, or to the last. */
  void writeComponents(WireWriter writer, Object value, int startIndex, int endIndex) {
    ValueFormat[] componentFormats = getComponentFormats();
    try {
      for (int index = startIndex; index < Math.min(endIndex, fields.length); index++) {
        if (isAbsent[index]) {
          continue;
        }
        Object component = fields[index].get(value);
        if (isNullable[index]) {
          writer.writeBoolean(component != null);
        } else if (component == null) {
          throw new IllegalArgumentException(fields[index] + " is null but not @Nullable");
        }
        if (component != null) {
          componentFormats[index].write(writer, component);
        }
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read record " + type.getName(), e);
    }
  }

  @Override
  public Object read(WireReader reader, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("records are nested deeper than " + MAX_DEPTH);
    }
    ValueFormat[] componentFormats = getComponentFormats();
    Object[] components = new Object[fields.length];
    for (int index = 0; index < components.length; index++) {
      WireReader source = isAbsent[index] ? new WireReader(ZEROS) : reader;
      if (!isNullable[index] || source.readBoolean()) {
        components[index] = componentFormats[index].read(source, depth + 1);
      }
    }
    try {
      return constructor.newInstance(components);
    } catch (ReflectiveOperationException e) {
      throw new MalformedDataException("invalid " + type.getSimpleName() + ": " + e.getCause(), e);
    }
  }

  private static int getFirstLevel(RecordComponent component) throws ReflectiveOperationException {
    for (Annotation annotation : component.getAnnotations()) {
      if (annotation.annotationType().getSimpleName().equals(Since.class.getSimpleName())) {
        return (int) annotation.annotationType().getMethod("value").invoke(annotation);
      }
    }
    return FormatLevel.V1;
  }

  // Resolved on first use, because a record may contain its own type.
  private ValueFormat[] getComponentFormats() {
    ValueFormat[] resolved = formats;
    if (resolved == null) {
      resolved = new ValueFormat[fields.length];
      for (int index = 0; index < fields.length; index++) {
        resolved[index] = ValueFormats.forLevel(level).getFormat(fields[index].getGenericType());
      }
      formats = resolved;
    }
    return resolved;
  }
}

package dev.gtflow.api.format;

import static java.lang.invoke.MethodType.methodType;

import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.compile.Components;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Creates a job's records from the values of a {@link RecordParser}. */
final class RecordBinder {
  private static final UnaryOperator<Object> IDENTITY = UnaryOperator.identity();

  private final Class<?> type;
  private final List<UnaryOperator<Object>> converters;

  /** Of type {@code (Object[])Object}. */
  private final MethodHandle constructor;

  RecordBinder(Class<?> type) {
    this.type = type;
    converters =
        Stream.of(type.getRecordComponents()).map(RecordBinder::createComponentConverter).toList();
    constructor =
        findConstructor(type)
            .asSpreader(Object[].class, converters.size())
            .asType(methodType(Object.class, Object[].class));
  }

  private static MethodHandle findConstructor(Class<?> type) {
    Class<?>[] componentTypes =
        Stream.of(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findConstructor(type, methodType(void.class, componentTypes));
    } catch (ReflectiveOperationException e) {
      throw new CodecException("cannot access record " + type.getName(), e);
    }
  }

  /** Returns a function that reads one component of a record. */
  static Function<Object, Object> createAccessor(RecordComponent component) {
    MethodHandle accessor;
    try {
      accessor =
          MethodHandles.privateLookupIn(component.getDeclaringRecord(), MethodHandles.lookup())
              .unreflect(component.getAccessor())
              .asType(methodType(Object.class, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new CodecException("cannot access component " + component.getName(), e);
    }
    return record -> {
      try {
        return (Object) accessor.invokeExact(record);
      } catch (RuntimeException | Error e) {
        throw e;
      } catch (Throwable e) {
        throw new CodecException("cannot read component " + component.getName(), e);
      }
    };
  }

  /** Returns a handle of type {@code (FieldIndex)Object}, which the JIT compiles as one method. */
  MethodHandle createIndexReader(List<FieldSpec> fields) {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle reader =
        MethodHandles.dropArguments(findConstructor(type), components.length, FieldIndex.class);
    try {
      for (int index = components.length - 1; index >= 0; index--) {
        reader =
            MethodHandles.foldArguments(
                reader,
                index,
                findFieldReader(index, fields.get(index))
                    .asType(methodType(components[index].getType(), FieldIndex.class)));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot access the methods of FieldIndex", e);
    }
    return reader.asType(methodType(Object.class, FieldIndex.class));
  }

  private MethodHandle findFieldReader(int index, FieldSpec field)
      throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    if (field.kind() == Schema.Kind.LONG || field.kind() == Schema.Kind.INT) {
      boolean isLong = field.kind() == Schema.Kind.LONG;
      return MethodHandles.insertArguments(
          lookup.findVirtual(
              FieldIndex.class,
              isLong ? "readLong" : "readInt",
              methodType(isLong ? long.class : int.class, int.class, int.class)),
          1,
          index,
          field.scale());
    }
    if (field.kind() == Schema.Kind.STRING
        && type.getRecordComponents()[index].getType() == String.class) {
      return MethodHandles.insertArguments(
          lookup.findVirtual(FieldIndex.class, "readString", methodType(String.class, int.class)),
          1,
          index);
    }
    MethodHandle reader =
        field.kind() == Schema.Kind.STRING
            ? MethodHandles.insertArguments(
                lookup.findVirtual(FieldIndex.class, "readText", methodType(Text.class, int.class)),
                1,
                index)
            : MethodHandles.insertArguments(
                lookup.findVirtual(
                    FieldIndex.class,
                    "readObject",
                    methodType(Object.class, int.class, FieldSpec.class, boolean.class)),
                1,
                index,
                field.unwrapOptional(),
                field.isOptional());
    return MethodHandles.filterReturnValue(
        reader.asType(methodType(Object.class, FieldIndex.class)),
        lookup
            .findVirtual(Function.class, "apply", methodType(Object.class, Object.class))
            .bindTo(converters.get(index)));
  }

  /** Overwrites {@code values}. An exception of the record's constructor makes the line invalid. */
  Object createRecord(Object[] values) {
    for (int index = 0; index < values.length; index++) {
      values[index] = converters.get(index).apply(values[index]);
    }
    try {
      return (Object) constructor.invokeExact(values);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new InvalidRecordException(
          "the constructor of " + type.getSimpleName() + " threw " + e);
    }
  }

  @SuppressWarnings("NullAway") // The component is declared nullable.
  private static UnaryOperator<Object> createComponentConverter(RecordComponent component) {
    UnaryOperator<Object> converter = createConverter(component.getGenericType());
    return Components.isNullable(component)
        ? optional -> ((Optional<?>) optional).map(converter).orElse(null)
        : converter;
  }

  private static UnaryOperator<Object> createUnionConverter(Class<?> type) {
    List<Class<?>> classes = Components.listImplementations(type);
    List<UnaryOperator<Object>> members =
        classes.stream().map(RecordBinder::createConverter).toList();
    return values -> {
      List<Object> present = new ArrayList<>(1);
      for (int index = 0; index < members.size(); index++) {
        ((Optional<?>) ((Object[]) values)[index]).map(members.get(index)).ifPresent(present::add);
      }
      if (present.size() != 1) {
        throw new InvalidRecordException(
            "a value of %s needs exactly one of the members %s"
                .formatted(
                    type.getSimpleName(), classes.stream().map(Class::getSimpleName).toList()));
      }
      return present.get(0);
    };
  }

  private static UnaryOperator<Object> createConverter(Type type) {
    if (type instanceof ParameterizedType container) {
      return createContainerConverter(container);
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass.isRecord()) {
      RecordBinder binder = new RecordBinder(valueClass);
      return values -> binder.createRecord((Object[]) values);
    }
    if (valueClass.isEnum()) {
      Object[] constants = valueClass.getEnumConstants();
      return ordinal -> constants[(Integer) ordinal];
    }
    if (valueClass.isInterface()) {
      return createUnionConverter(valueClass);
    }
    return valueClass == String.class ? Object::toString : IDENTITY;
  }

  private static UnaryOperator<Object> createContainerConverter(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    UnaryOperator<Object> element = createConverter(arguments[arguments.length - 1]);
    if (type.getRawType().equals(Optional.class)) {
      return element.equals(IDENTITY)
          ? IDENTITY
          : optional -> ((Optional<?>) optional).map(element);
    }
    boolean isSet = type.getRawType().equals(Set.class);
    if (isSet || type.getRawType().equals(List.class)) {
      return list -> {
        List<Object> converted = new ArrayList<>((List<?>) list);
        converted.replaceAll(element);
        return isSet
            ? Collections.unmodifiableSet(new LinkedHashSet<>(converted))
            : Collections.unmodifiableList(converted);
      };
    }
    UnaryOperator<Object> key = createConverter(arguments[0]);
    return map -> {
      Map<Object, Object> converted = new LinkedHashMap<>();
      ((Map<?, ?>) map)
          .forEach((name, value) -> converted.put(key.apply(name), element.apply(value)));
      return Collections.unmodifiableMap(converted);
    };
  }
}

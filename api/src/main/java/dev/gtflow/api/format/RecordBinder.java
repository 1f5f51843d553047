package dev.gtflow.api.format;

import static java.lang.invoke.MethodType.methodType;

import dev.gtflow.api.codec.CodecException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Creates a job's records from the values of a {@link RecordParser}. */
final class RecordBinder {
  private final Class<?> type;
  private final List<UnaryOperator<Object>> converters;

  /** Of type {@code (Object[])Object}. */
  private final MethodHandle constructor;

  RecordBinder(Class<?> type) {
    this.type = type;
    converters =
        Stream.of(type.getRecordComponents())
            .map(component -> createConverter(component.getGenericType()))
            .toList();
    constructor =
        findConstructor(type)
            .asSpreader(Object[].class, converters.size())
            .asType(methodType(Object.class, Object[].class));
  }

  static MethodHandle findConstructor(Class<?> type) {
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
      throw createConstructorError(e);
    }
  }

  InvalidRecordException createConstructorError(Throwable cause) {
    return new InvalidRecordException(
        "the constructor of " + type.getSimpleName() + " threw " + cause);
  }

  static UnaryOperator<Object> createConverter(Type type) {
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
    return valueClass == String.class ? Object::toString : UnaryOperator.identity();
  }

  private static UnaryOperator<Object> createContainerConverter(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    UnaryOperator<Object> element = createConverter(arguments[arguments.length - 1]);
    if (type.getRawType().equals(Optional.class)) {
      return optional -> ((Optional<?>) optional).map(element);
    }
    if (type.getRawType().equals(List.class)) {
      return list -> {
        List<Object> converted = new ArrayList<>((List<?>) list);
        converted.replaceAll(element);
        return Collections.unmodifiableList(converted);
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

package dev.gtflow.api.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.compile.Components;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Derives a {@link RecordCodec} from a record's declaration. Reflection happens only here. */
final class RecordCodecFactory {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Map<Type, Codec<?>> SCALAR_CODECS =
      Map.ofEntries(
          Map.entry(boolean.class, Codecs.BOOLEAN),
          Map.entry(Boolean.class, Codecs.BOOLEAN),
          Map.entry(int.class, Codecs.INT),
          Map.entry(Integer.class, Codecs.INT),
          Map.entry(long.class, Codecs.LONG),
          Map.entry(Long.class, Codecs.LONG),
          Map.entry(double.class, Codecs.DOUBLE),
          Map.entry(Double.class, Codecs.DOUBLE),
          Map.entry(String.class, Codecs.STRING),
          Map.entry(Text.class, Codecs.TEXT),
          Map.entry(byte[].class, Codecs.BYTES));
  private static final Map<Class<?>, String> PRIMITIVE_METHOD_SUFFIXES =
      Map.of(
          boolean.class, "Boolean", int.class, "Int", long.class, "Long", double.class, "Double");

  /** One codec for each record class, so that its code is compiled once. */
  private static final ClassValue<AtomicReference<Codec<?>>> CODECS =
      new ClassValue<>() {
        @Override
        protected AtomicReference<Codec<?>> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  private final Set<Class<?>> enclosingRecords = new HashSet<>();

  <T> Codec<T> createRecordCodec(Class<T> type) {
    // Decoders bound an element count by the remaining bytes, so every value needs one.
    if (type.getRecordComponents().length == 0) {
      throw new CodecException("record " + type.getSimpleName() + " needs at least one component");
    }
    return getCachedCodec(type);
  }

  @SuppressWarnings("unchecked") // The union gives each codec only values of its class.
  <T> Codec<T> createUnionCodec(Class<T> type) {
    List<Class<?>> classes = Components.listImplementations(type);
    if (!type.isSealed() || !classes.stream().allMatch(Class::isRecord)) {
      throw new CodecException(type.getName() + " is not a sealed interface of records");
    }
    if (classes.stream().map(Class::getSimpleName).distinct().count() < classes.size()) {
      throw new CodecException(
          "two implementations of " + type.getName() + " have the same simple name");
    }
    return new CompositeCodecs.UnionCodec<>(
        type, classes, classes.stream().map(member -> (Codec<T>) getCachedCodec(member)).toList());
  }

  @SuppressWarnings("unchecked") // Each class has its own codec.
  private <T> Codec<T> getCachedCodec(Class<T> type) {
    return (Codec<T>)
        CODECS.get(type).updateAndGet(codec -> codec != null ? codec : deriveCodec(type));
  }

  private <T> Codec<T> deriveCodec(Class<T> type) {
    RecordComponent[] components = type.getRecordComponents();

    if (!enclosingRecords.add(type)) {
      throw new CodecException(
          "record " + type.getSimpleName() + " is recursive, which schemas cannot describe");
    }
    try {
      return composeHandles(type, components);
    } catch (ReflectiveOperationException e) {
      throw new CodecException("cannot access record " + type.getName(), e);
    } finally {
      enclosingRecords.remove(type);
    }
  }

  @SuppressWarnings("unchecked") // The copy is a RecordCodec of this type.
  private <T> Codec<T> composeHandles(Class<T> type, RecordComponent[] components)
      throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, LOOKUP);
    Class<?>[] componentTypes =
        Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor = lookup.findConstructor(type, methodType(void.class, componentTypes));
    MethodHandle reader =
        MethodHandles.dropArguments(constructor, components.length, Decoder.class);
    MethodHandle writer = MethodHandles.empty(methodType(void.class, Encoder.class, type));
    List<Schema.Field> fields = new ArrayList<>();
    MethodHandle[] componentCopiers = new MethodHandle[components.length];
    List<Codec<?>> codecs = new ArrayList<>();
    // foldArguments runs its combiner first, so composing backwards executes in declaration order.
    for (int index = components.length - 1; index >= 0; index--) {
      RecordComponent component = components[index];
      Codec<?> codec = createCodec(component.getGenericType(), component);
      if (Components.isNullable(component)) {
        codec = new CompositeCodecs.NullableCodec<>(codec);
      }
      fields.add(0, new Schema.Field(component.getName(), codec.getSchema()));
      MethodHandle componentWriter =
          MethodHandles.filterArguments(
              findWriter(component.getType(), codec), 1, lookup.unreflect(component.getAccessor()));
      writer = MethodHandles.foldArguments(writer, componentWriter);
      componentCopiers[index] =
          MethodHandles.filterReturnValue(
              lookup.unreflect(component.getAccessor()), findCopier(component.getType(), codec));
      codecs.add(0, codec);
      reader = MethodHandles.foldArguments(reader, index, findReader(component.getType(), codec));
    }
    MethodHandle copier =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(constructor, 0, componentCopiers),
            methodType(type, type),
            new int[components.length]);
    List<MethodHandle> handles =
        List.of(
            writer.asType(methodType(void.class, Encoder.class, Object.class)),
            reader.asType(methodType(Object.class, Decoder.class)),
            composeChecker(lookup, components, codecs));
    return (Codec<T>)
        ClassCopier.copyClass(LOOKUP, CompiledRecordCodec.class, handles)
            .newInstance(
                type,
                new Schema(Schema.Kind.RECORD, type.getSimpleName(), fields, List.of()),
                codecs.stream().allMatch(Codec::hasImmutableValues)
                    ? null
                    : copier.asType(methodType(Object.class, Object.class)),
                List.copyOf(codecs));
  }

  /** Returns a handle that sums {@link Codec#checkValue} over the components. */
  private static MethodHandle composeChecker(
      MethodHandles.Lookup lookup, RecordComponent[] components, List<Codec<?>> codecs)
      throws ReflectiveOperationException {
    MethodHandle sum =
        LOOKUP.findStatic(Long.class, "sum", methodType(long.class, long.class, long.class));
    MethodHandle checkValue =
        LOOKUP.findVirtual(Codec.class, "checkValue", methodType(long.class, Object.class));
    MethodHandle checker =
        MethodHandles.dropArguments(
            MethodHandles.constant(long.class, (long) components.length * Encoder.MAX_NUMBER_BYTES),
            0,
            Object.class);
    for (int index = 0; index < components.length; index++) {
      if (!components[index].getType().isPrimitive()) {
        MethodHandle getter =
            lookup
                .unreflect(components[index].getAccessor())
                .asType(methodType(Object.class, Object.class));
        MethodHandle component =
            MethodHandles.filterReturnValue(getter, checkValue.bindTo(codecs.get(index)));
        checker =
            MethodHandles.permuteArguments(
                MethodHandles.filterArguments(sum, 0, checker, component), checker.type(), 0, 0);
      }
    }
    return checker;
  }

  private static MethodHandle findCopier(Class<?> type, Codec<?> codec)
      throws ReflectiveOperationException {
    if (codec.hasImmutableValues()) {
      return MethodHandles.identity(type);
    }
    return LOOKUP
        .findVirtual(Codec.class, "copy", methodType(Object.class, Object.class))
        .bindTo(codec)
        .asType(methodType(type, type));
  }

  private static MethodHandle findWriter(Class<?> type, Codec<?> codec)
      throws ReflectiveOperationException {
    if (PRIMITIVE_METHOD_SUFFIXES.containsKey(type)) {
      return LOOKUP.findVirtual(
          Encoder.class,
          "write" + PRIMITIVE_METHOD_SUFFIXES.get(type),
          methodType(void.class, type));
    }
    return LOOKUP
        .findVirtual(Codec.class, "write", methodType(void.class, Encoder.class, Object.class))
        .bindTo(codec)
        .asType(methodType(void.class, Encoder.class, type));
  }

  private static MethodHandle findReader(Class<?> type, Codec<?> codec)
      throws ReflectiveOperationException {
    if (PRIMITIVE_METHOD_SUFFIXES.containsKey(type)) {
      return LOOKUP.findVirtual(
          Decoder.class, "read" + PRIMITIVE_METHOD_SUFFIXES.get(type), methodType(type));
    }
    return LOOKUP
        .findVirtual(Codec.class, "read", methodType(Object.class, Decoder.class))
        .bindTo(codec)
        .asType(methodType(type, Decoder.class));
  }

  private Codec<?> createCodec(Type type, RecordComponent component) {
    Codec<?> scalarCodec = SCALAR_CODECS.getOrDefault(type, ValueTypes.CODECS_BY_TYPE.get(type));
    if (scalarCodec != null) {
      return scalarCodec;
    }
    if (type instanceof Class<?> enumType && enumType.isEnum()) {
      return Codecs.ofEnum(enumType);
    }
    if (type instanceof Class<?> recordType && recordType.isRecord()) {
      return createRecordCodec(recordType);
    }
    if (type instanceof Class<?> sealedType && sealedType.isInterface() && sealedType.isSealed()) {
      return createUnionCodec(sealedType);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(Optional.class)) {
        return Codecs.ofOptional(createCodec(arguments[0], component));
      }
      if (generic.getRawType().equals(List.class)) {
        return Codecs.ofList(createCodec(arguments[0], component));
      }
      if (generic.getRawType().equals(Set.class)) {
        return Codecs.ofSet(createCodec(arguments[0], component));
      }
      if (generic.getRawType().equals(Map.class)) {
        return Codecs.ofMap(
            createCodec(arguments[0], component), createCodec(arguments[1], component));
      }
    }
    throw new CodecException(
        "component "
            + component.getDeclaringRecord().getSimpleName()
            + "."
            + component.getName()
            + " uses unsupported type "
            + type.getTypeName()
            + "; use boolean, int, long, float, double, String, Text, byte[], BigDecimal, Instant, LocalDate, Duration, UUID, an enum, a record, a sealed interface, Optional, List, Set or Map");
  }
}

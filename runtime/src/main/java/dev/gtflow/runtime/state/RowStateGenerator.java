package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecClasses;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates subclasses of {@link RowValueState} and {@link MapEntryCache} for each value class. A
 * job's call site then sees one class with straight-line conversions, which the JIT compiler
 * inlines, often without allocating the value. See journal/state-layout.md.
 */
final class RowStateGenerator {
  private static final Constructor<?> BASE_CONSTRUCTOR =
      RowValueState.class.getDeclaredConstructors()[0];

  private static final Subclasses VALUE_STATES = new Subclasses(RowValueState.class);
  private static final Subclasses ENTRY_CACHES = new Subclasses(MapEntryCache.class);

  private static final class Subclasses extends ClassValue<Constructor<?>> {
    private final Class<?> baseClass;

    Subclasses(Class<?> baseClass) {
      this.baseClass = baseClass;
    }

    @Override
    protected Constructor<?> computeValue(Class<?> valueClass) {
      return generateClass(baseClass, valueClass).getDeclaredConstructors()[0];
    }
  }

  private RowStateGenerator() {}

  @SuppressWarnings("unchecked") // The class is generated for the codec's values.
  static <T> RowValueState<T> createState(RowColumn<?> row, ValueColumn<T> overflow) {
    try {
      return (RowValueState<T>)
          CodecClasses.findValueClass(overflow.getCodec())
              .<Constructor<?>>map(VALUE_STATES::get)
              .orElse(BASE_CONSTRUCTOR)
              .newInstance(row, overflow);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate a generated value state", e);
    }
  }

  /** Returns null for a custom codec, and for values without a row layout. */
  @SuppressWarnings("unchecked") // The class is generated for the codec's values.
  static <T> @Nullable MapEntryCache<T> createEntryCache(KeyedStore store, Codec<T> codec) {
    Class<?> valueClass = CodecClasses.findValueClass(codec).orElse(null);
    if (valueClass == null || RowLayout.countStateWords(codec.getSchema()) == 0) {
      return null;
    }
    try {
      return (MapEntryCache<T>)
          ENTRY_CACHES.get(valueClass).newInstance(store, RowLayout.countWords(codec.getSchema()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate a generated map entry cache", e);
    }
  }

  private static Class<?> generateClass(Class<?> baseClass, Class<?> valueClass) {
    Type baseType = Type.getType(baseClass);
    Method baseConstructor = Method.getMethod(baseClass.getDeclaredConstructors()[0]);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    writer.visit(
        Opcodes.V17,
        Opcodes.ACC_FINAL,
        baseType.getInternalName() + "Of" + valueClass.getSimpleName(),
        null,
        baseType.getInternalName(),
        null);

    GeneratorAdapter constructor = addMethod(writer, baseConstructor);
    constructor.loadThis();
    constructor.loadArgs();
    constructor.invokeConstructor(baseType, baseConstructor);
    constructor.returnValue();
    constructor.endMethod();

    try {
      List<Object> constants = new ArrayList<>();
      new RowCodeEmitter(
              addMethod(writer, Method.getMethod("Object readValue(long[], int)")), constants)
          .emitReadMethod(valueClass);
      new RowCodeEmitter(
              addMethod(writer, Method.getMethod("boolean tryWriteValue(Object, long[], int)")),
              constants)
          .emitWriteMethod(valueClass);
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(writer.toByteArray(), constants, true)
          .lookupClass();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot generate the row conversions of " + valueClass.getName(), e);
    }
  }

  private static GeneratorAdapter addMethod(ClassWriter writer, Method method) {
    return new GeneratorAdapter(0, method, null, null, writer);
  }
}

package dev.gtflow.api.internal.compile;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives each class of job code its own copy of the class that calls it. The JIT compiler profiles
 * receiver types per call site; in a class shared by all stages, every call to a function, operator
 * or emitter would be megamorphic and could not be inlined.
 *
 * @param <T> an interface of the template, since a copy is no subclass of it
 */
public final class ClassCopier<T> {
  private final MethodHandles.Lookup lookup;
  private final Class<? extends T> template;
  private final ClassValue<Map<Integer, Constructor<?>>> constructorsByCallee =
      new ClassValue<>() {
        @Override
        protected Map<Integer, Constructor<?>> computeValue(Class<?> calleeClass) {
          return new ConcurrentHashMap<>();
        }
      };

  /**
   * Creates a copier of {@code template}, which must be in the package of {@code lookup}, and have
   * one constructor and no lambdas or nested classes.
   */
  public ClassCopier(MethodHandles.Lookup lookup, Class<? extends T> template) {
    this.lookup = lookup;
    this.template = template;
  }

  /** Instantiates the copy for the class of {@code callee} and one of its inputs. */
  @SuppressWarnings("unchecked") // A copy has the interfaces of the template.
  public T createInstance(Object callee, int inputIndex, @Nullable Object... arguments) {
    try {
      return (T)
          constructorsByCallee
              .get(callee.getClass())
              .computeIfAbsent(inputIndex, unused -> copyClass(lookup, template, List.of()))
              .newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate a copy of " + template.getName(), e);
    }
  }

  /** Returns the constructor of a new copy of {@code template}, which has {@code classData}. */
  public static Constructor<?> copyClass(
      MethodHandles.Lookup lookup, Class<?> template, List<?> classData) {
    try (InputStream classFile =
        template.getResourceAsStream(template.getSimpleName() + ".class")) {
      byte[] bytecode = Objects.requireNonNull(classFile).readAllBytes();
      Constructor<?> constructor =
          lookup
              .defineHiddenClassWithClassData(bytecode, classData, true)
              .lookupClass()
              .getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor;
    } catch (IOException | IllegalAccessException e) {
      throw new LinkageError("cannot copy " + template.getName(), e);
    }
  }
}

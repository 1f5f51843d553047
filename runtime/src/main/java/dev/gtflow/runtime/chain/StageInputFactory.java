package dev.gtflow.runtime.chain;

import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.plan.StageCode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives each input of an operator class its own copy of the {@link StageInput} class. The JIT
 * compiler profiles receiver types per call site; in a class shared by all stages, every call to an
 * operator or key selector would be megamorphic and could not be inlined.
 */
final class StageInputFactory {
  private static final ClassValue<StageInputFactory> FACTORIES =
      new ClassValue<>() {
        @Override
        protected StageInputFactory computeValue(Class<?> operatorClass) {
          return new StageInputFactory();
        }
      };

  private final Map<Integer, Constructor<?>> constructorsByInput = new ConcurrentHashMap<>();

  private StageInputFactory() {}

  static StageInputFactory forOperator(Class<?> operatorClass) {
    return FACTORIES.get(operatorClass);
  }

  BufferedEmitter createInput(
      String stageName,
      Invocation invocation,
      OneInputOperator<Object> operator,
      StageCode code,
      int inputIndex) {
    try {
      return (BufferedEmitter)
          constructorsByInput
              .computeIfAbsent(inputIndex, unused -> copyInputClass().getDeclaredConstructors()[0])
              .newInstance(stageName, invocation, operator, code, inputIndex);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot instantiate a copy of StageInput", e);
    }
  }

  private static Class<?> copyInputClass() {
    try (InputStream classFile = StageInput.class.getResourceAsStream("StageInput.class")) {
      byte[] bytecode = Objects.requireNonNull(classFile).readAllBytes();
      return MethodHandles.lookup().defineHiddenClass(bytecode, true).lookupClass();
    } catch (IOException | IllegalAccessException e) {
      throw new LinkageError("cannot copy the class StageInput", e);
    }
  }
}

package dev.gtflow.runtime.state;

import static java.lang.invoke.MethodType.methodType;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.getType;

import dev.gtflow.api.codec.Text;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Emits one conversion between a value and its {@link RowLayout}. The method's last two arguments
 * are the words and an offset. The job's classes may be private and belong to another class loader,
 * so the code never names them: it calls constant method handles on objects.
 */
final class RowCodeEmitter {
  private static final Handle CLASS_DATA_AT =
      new Handle(
          Opcodes.H_INVOKESTATIC,
          "java/lang/invoke/MethodHandles",
          "classDataAt",
          methodType(Object.class, MethodHandles.Lookup.class, String.class, Class.class, int.class)
              .descriptorString(),
          false);

  private final GeneratorAdapter code;

  /** The class data, which the methods of one class share. */
  private final List<Object> constants;

  /** The locals that hold a value's words until all of them are converted. */
  private final List<Integer> wordLocals = new ArrayList<>();

  private int nextWord;

  RowCodeEmitter(GeneratorAdapter code, List<Object> constants) {
    this.code = code;
    this.constants = constants;
  }

  void emitReadMethod(Class<?> valueClass) throws ReflectiveOperationException {
    emitRead(valueClass);
    code.returnValue();
    code.endMethod();
  }

  void emitWriteMethod(Class<?> valueClass) throws ReflectiveOperationException {
    Label overflow = new Label();
    code.loadArg(0);
    emitWrite(valueClass, overflow);
    for (int local : wordLocals) {
      pushNextWords(1);
      code.loadLocal(local);
      code.arrayStore(LONG_TYPE);
    }
    code.push(true);
    code.returnValue();
    code.mark(overflow);
    code.push(false);
    code.returnValue();
    code.endMethod();
  }

  /** Pushes the value of the next words. */
  private void emitRead(Type genericType) throws ReflectiveOperationException {
    if (!(genericType instanceof Class<?> type)) {
      emitOptionalRead(((ParameterizedType) genericType).getActualTypeArguments()[0]);
    } else if (type.isRecord()) {
      Class<?>[] componentTypes =
          Stream.of(type.getRecordComponents())
              .map(RecordComponent::getType)
              .toArray(Class<?>[]::new);
      Method invoker =
          pushHandle(openClass(type).findConstructor(type, methodType(void.class, componentTypes)));
      for (RecordComponent component : type.getRecordComponents()) {
        emitRead(component.getGenericType());
      }
      code.invokeVirtual(getType(MethodHandle.class), invoker);
    } else if (type == String.class || type == Text.class) {
      pushTexts();
      pushNextWords(RowTexts.WORD_COUNT);
      invoke(RowTexts.class, "read" + type.getSimpleName(), long[].class, int.class);
    } else if (type.isEnum()) {
      pushConstant(type.getEnumConstants(), Object[].class);
      emitRead(int.class);
      code.arrayLoad(getType(Object.class));
    } else if (!type.isPrimitive()) {
      emitRead(unwrap(type));
      code.valueOf(getType(unwrap(type)));
    } else {
      pushNextWords(1);
      code.arrayLoad(LONG_TYPE);
      if (type == double.class) {
        invoke(Double.class, "longBitsToDouble", long.class);
      } else if (type != long.class) {
        code.cast(LONG_TYPE, INT_TYPE);
      }
    }
  }

  private void emitOptionalRead(Type elementType) throws ReflectiveOperationException {
    Label absent = new Label();
    Label end = new Label();
    emitRead(boolean.class);
    code.ifZCmp(GeneratorAdapter.EQ, absent);
    emitRead(elementType);
    invoke(Optional.class, "of", Object.class);
    code.goTo(end);
    code.mark(absent);
    invoke(Optional.class, "empty");
    code.mark(end);
  }

  /** Converts the only value on the stack to word locals, or jumps to {@code overflow}. */
  private void emitWrite(Type genericType, Label overflow) throws ReflectiveOperationException {
    int value =
        code.newLocal(
            getType(
                genericType instanceof Class<?> type && type.isPrimitive() ? type : Object.class));
    code.storeLocal(value);
    if (!(genericType instanceof Class<?> type)) {
      emitOptionalWrite(
          ((ParameterizedType) genericType).getActualTypeArguments()[0], value, overflow);
    } else if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        Method invoker = pushHandle(openClass(type).unreflect(component.getAccessor()));
        code.loadLocal(value);
        code.invokeVirtual(getType(MethodHandle.class), invoker);
        emitWrite(component.getGenericType(), overflow);
      }
    } else if (type == String.class || type == Text.class) {
      pushTexts();
      pushLocal(value, type);
      invoke(RowTexts.class, "tryPack" + type.getSimpleName(), type);
      code.ifZCmp(GeneratorAdapter.EQ, overflow);
      for (String field : List.of("packedFirstWord", "packedSecondWord")) {
        pushTexts();
        code.getField(getType(RowTexts.class), field, LONG_TYPE);
        storeWordLocal();
      }
    } else {
      pushAsWord(value, type);
      storeWordLocal();
    }
  }

  private void emitOptionalWrite(Type elementType, int value, Label overflow)
      throws ReflectiveOperationException {
    Label absent = new Label();
    Label end = new Label();
    int firstWord = wordLocals.size();
    pushLocal(value, Optional.class);
    invoke(Optional.class, "isPresent");
    code.ifZCmp(GeneratorAdapter.EQ, absent);
    code.push(true);
    emitWrite(boolean.class, overflow);
    pushLocal(value, Optional.class);
    invoke(Optional.class, "get");
    emitWrite(elementType, overflow);
    code.goTo(end);
    code.mark(absent);
    for (int local : wordLocals.subList(firstWord, wordLocals.size())) {
      code.push(0L);
      code.storeLocal(local);
    }
    code.mark(end);
  }

  private void storeWordLocal() {
    int local = code.newLocal(LONG_TYPE);
    code.storeLocal(local);
    wordLocals.add(local);
  }

  private void pushAsWord(int value, Class<?> type) throws ReflectiveOperationException {
    code.loadLocal(value);
    if (type.isEnum()) {
      code.checkCast(getType(Enum.class));
      invoke(Enum.class, "ordinal");
    } else if (!type.isPrimitive()) {
      code.checkCast(getType(type));
      invoke(type, unwrap(type) + "Value");
    }
    if (unwrap(type) == double.class) {
      invoke(Double.class, "doubleToLongBits", double.class);
    } else if (unwrap(type) != long.class) {
      code.cast(INT_TYPE, LONG_TYPE);
    }
  }

  /** Pushes the array and the index of the next words, and moves past them. */
  private void pushNextWords(int wordCount) {
    code.loadArg(code.getArgumentTypes().length - 2);
    code.loadArg(code.getArgumentTypes().length - 1);
    code.push(nextWord);
    code.math(GeneratorAdapter.ADD, INT_TYPE);
    nextWord += wordCount;
  }

  private void pushLocal(int local, Class<?> type) {
    code.loadLocal(local);
    code.checkCast(getType(type));
  }

  private void pushTexts() {
    code.loadThis();
    code.getField(getType(RowConverter.class), "texts", getType(RowTexts.class));
  }

  /** Returns the method that invokes the handle, once its arguments are pushed. */
  private Method pushHandle(MethodHandle handle) {
    MethodType erasedType = handle.type().erase();
    pushConstant(handle.asType(erasedType), MethodHandle.class);
    return new Method("invokeExact", erasedType.descriptorString());
  }

  private void pushConstant(Object constant, Class<?> type) {
    code.push(
        new ConstantDynamic(
            ConstantDescs.DEFAULT_NAME, type.descriptorString(), CLASS_DATA_AT, constants.size()));
    constants.add(constant);
  }

  private void invoke(Class<?> owner, String name, Class<?>... parameterTypes)
      throws NoSuchMethodException {
    var method = owner.getDeclaredMethod(name, parameterTypes);
    if (Modifier.isStatic(method.getModifiers())) {
      code.invokeStatic(getType(owner), Method.getMethod(method));
    } else {
      code.invokeVirtual(getType(owner), Method.getMethod(method));
    }
  }

  private static MethodHandles.Lookup openClass(Class<?> type) throws IllegalAccessException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
  }

  private static Class<?> unwrap(Class<?> type) {
    return methodType(type).unwrap().returnType();
  }
}

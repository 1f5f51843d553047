package dev.gtflow.server.artifact;

import dev.gtflow.runtime.guard.JobGuard;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Inserts calls of {@link JobGuard} into a job's class. It adds no branch, so frames stay valid.
 */
final class JobCodeInstrumenter extends MethodVisitor {
  private static final String GUARD = Type.getInternalName(JobGuard.class);
  private static final String METHOD_HANDLE = "Ljava/lang/invoke/MethodHandle;";

  /** The descriptor of the replacement for each method that ends the process. */
  private static final Map<String, String> EXIT_REPLACEMENTS =
      Map.of(
          "java/lang/System.exit", "(I)V",
          "java/lang/Runtime.exit", "(Ljava/lang/Runtime;I)V",
          "java/lang/Runtime.halt", "(Ljava/lang/Runtime;I)V");

  private final boolean isLambda;

  /** For each label so far, the count of preceding instructions that may allocate. */
  private final Map<Label, Integer> allocationCountsByLabel = new HashMap<>();

  private int allocationCount;

  private JobCodeInstrumenter(MethodVisitor target, boolean isLambda) {
    super(Opcodes.ASM9, target);
    this.isLambda = isLambda;
  }

  static byte[] instrumentClass(byte[] classFile) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new JobCodeInstrumenter(
                super.visitMethod(access, name, descriptor, signature, exceptions),
                name.startsWith("lambda$"));
          }
        };
    try {
      new ClassReader(classFile).accept(visitor, 0);
      return writer.toByteArray();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // The class is malformed, newer than ASM, or has a method at the size limit. The JVM decides.
      return classFile;
    }
  }

  /** A lambda may be the body of a loop in the JDK, such as that of a stream. */
  @Override
  public void visitCode() {
    super.visitCode();
    if (isLambda) {
      insertPoll();
    }
  }

  @Override
  public void visitLabel(Label label) {
    allocationCountsByLabel.put(label, allocationCount);
    super.visitLabel(label);
  }

  /** Loops without calls or allocations stay as they are, so that they can be vectorized. */
  @Override
  public void visitJumpInsn(int opcode, Label target) {
    if (allocationCountsByLabel.getOrDefault(target, allocationCount) < allocationCount) {
      insertPoll();
    }
    super.visitJumpInsn(opcode, target);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String descriptor, boolean isInterface) {
    allocationCount++;
    String method = owner + "." + name;
    if (method.equals("java/lang/reflect/Method.invoke")) {
      // Copies the receiver from below the two arguments to the top of the stack.
      super.visitInsn(Opcodes.DUP2_X1);
      super.visitInsn(Opcodes.POP2);
      super.visitInsn(Opcodes.DUP_X2);
      callGuard("checkInvocation", "(Ljava/lang/reflect/Method;)V");
    }
    if (method.equals("java/nio/ByteBuffer.allocate")) {
      callGuard("checkBufferCapacity", "(I)I");
    }
    String replacement = EXIT_REPLACEMENTS.get(method);
    if (replacement == null) {
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    } else {
      callGuard("refuseExit", replacement);
    }
    if (owner.equals("java/lang/invoke/MethodHandles$Lookup")
        && descriptor.endsWith(")" + METHOD_HANDLE)) {
      callGuard("replaceExitHandle", "(" + METHOD_HANDLE + ")" + METHOD_HANDLE);
    }
  }

  @Override
  public void visitInvokeDynamicInsn(
      String name, String descriptor, Handle bootstrap, Object... arguments) {
    allocationCount++;
    super.visitInvokeDynamicInsn(
        name,
        descriptor,
        bootstrap,
        Stream.of(arguments).map(JobCodeInstrumenter::replaceExitReference).toArray());
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    if (opcode == Opcodes.NEWARRAY) {
      insertLengthCheck(
          switch (operand) {
            case Opcodes.T_BOOLEAN, Opcodes.T_BYTE -> Byte.BYTES;
            case Opcodes.T_CHAR, Opcodes.T_SHORT -> Short.BYTES;
            case Opcodes.T_INT, Opcodes.T_FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
          });
    }
    super.visitIntInsn(opcode, operand);
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    if (opcode == Opcodes.ANEWARRAY) {
      insertLengthCheck(Integer.BYTES);
    }
    super.visitTypeInsn(opcode, type);
  }

  /** Moves the lengths from the stack into an array and back, which needs no local variable. */
  @Override
  public void visitMultiANewArrayInsn(String descriptor, int dimensionCount) {
    allocationCount++;
    super.visitLdcInsn(dimensionCount);
    super.visitIntInsn(Opcodes.NEWARRAY, Opcodes.T_INT);
    for (int index = dimensionCount - 1; index >= 0; index--) {
      super.visitInsn(Opcodes.DUP_X1);
      super.visitInsn(Opcodes.SWAP);
      super.visitLdcInsn(index);
      super.visitInsn(Opcodes.SWAP);
      super.visitInsn(Opcodes.IASTORE);
    }
    super.visitIntInsn(
        Opcodes.BIPUSH,
        switch (descriptor.charAt(dimensionCount)) {
          case 'Z', 'B' -> Byte.BYTES;
          case 'C', 'S' -> Short.BYTES;
          case 'J', 'D' -> Long.BYTES;
          default -> Integer.BYTES;
        });
    callGuard("checkArrayLengths", "([II)[I");
    for (int index = 0; index < dimensionCount; index++) {
      super.visitInsn(Opcodes.DUP);
      super.visitLdcInsn(index);
      super.visitInsn(Opcodes.IALOAD);
      super.visitInsn(Opcodes.SWAP);
    }
    super.visitInsn(Opcodes.POP);
    super.visitMultiANewArrayInsn(descriptor, dimensionCount);
  }

  private static Object replaceExitReference(Object argument) {
    String replacement =
        argument instanceof Handle method
            ? EXIT_REPLACEMENTS.get(method.getOwner() + "." + method.getName())
            : null;
    return replacement == null
        ? argument
        : new Handle(
            Opcodes.H_INVOKESTATIC, GUARD, "refuseExit", replacement, /* isInterface= */ false);
  }

  private void insertLengthCheck(int elementBytes) {
    allocationCount++;
    super.visitIntInsn(Opcodes.BIPUSH, elementBytes);
    callGuard("checkArrayLength", "(II)I");
  }

  private void insertPoll() {
    callGuard("pollAbort", "()V");
  }

  private void callGuard(String name, String descriptor) {
    super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, name, descriptor, /* isInterface= */ false);
  }
}

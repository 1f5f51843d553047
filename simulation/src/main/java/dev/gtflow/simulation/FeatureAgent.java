package dev.gtflow.simulation;

import dev.gtflow.simulator.SimulatedProcess;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * A Java agent that makes the method of each {@link Feature} record its calls, so that production
 * code needs no markers.
 */
public final class FeatureAgent implements ClassFileTransformer {
  private record Probe(String methodName, String featureName) {}

  private final Map<String, List<Probe>> probesByClass = new HashMap<>();

  private FeatureAgent() {
    for (Feature feature : Feature.values()) {
      feature
          .findMethod()
          .ifPresent(
              method ->
                  probesByClass
                      .computeIfAbsent(
                          method.className().replace('.', '/'), unused -> new ArrayList<>())
                      .add(new Probe(method.name(), feature.name())));
    }
  }

  public static void premain(@Nullable String arguments, Instrumentation instrumentation) {
    instrumentation.addTransformer(new FeatureAgent());
  }

  /** Called by the instrumented methods. Calls of the reference models are outside any process. */
  public static void recordCall(String featureName) {
    SimulatedProcess.findRunning()
        .ifPresent(process -> process.getSimulator().recordFeature(featureName));
  }

  @Override
  public byte @Nullable [] transform(
      ClassLoader loader,
      @Nullable String className,
      @Nullable Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] classFile) {
    List<Probe> probes = probesByClass.get(className);
    if (probes == null) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(classFile).accept(new ProbeInserter(writer, probes), 0);
    return writer.toByteArray();
  }

  private static final class ProbeInserter extends ClassVisitor {
    private final List<Probe> probes;

    ProbeInserter(ClassVisitor target, List<Probe> probes) {
      super(Opcodes.ASM9, target);
      this.probes = probes;
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      return new MethodVisitor(
          api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
        @Override
        public void visitCode() {
          super.visitCode();
          for (Probe probe : probes) {
            if (probe.methodName.equals(name)) {
              visitLdcInsn(probe.featureName);
              visitMethodInsn(
                  Opcodes.INVOKESTATIC,
                  Type.getInternalName(FeatureAgent.class),
                  "recordCall",
                  "(Ljava/lang/String;)V",
                  /* isInterface= */ false);
            }
          }
        }
      };
    }
  }
}

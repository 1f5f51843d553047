package dev.gtflow.simulation;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a change of protocol state from routine work, without knowing any protocol: at a
 * transition, a node sends a frame or writes a file from a call stack that it has not used lately.
 */
final class TransitionDetector {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
  private static final long ROUTINE_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

  /** Messages that leave through one queue share a stack, but mostly differ in size. */
  private static final int SIZE_CLASS_RESOLUTION = 4;

  private record CallSite(Peer node, long stackHash, long sizeClass) {}

  private final Simulator simulator;
  private final String packagePrefix;
  private final Map<CallSite, Long> lastCallNanos = new HashMap<>();

  /** Observes only the stacks that pass through a package under {@code packagePrefix}. */
  TransitionDetector(Simulator simulator, String packagePrefix) {
    this.simulator = simulator;
    this.packagePrefix = packagePrefix;
  }

  /** Call it inside the action of {@code node} that sends or writes. */
  boolean isTransition(Peer node, long byteCount) {
    List<StackWalker.StackFrame> frames =
        WALKER.walk(
            stack ->
                stack
                    .takeWhile(frame -> frame.getDeclaringClass() != SimulatedProcess.class)
                    .toList());
    long stackHash = 0;
    boolean isObserved = false;
    for (StackWalker.StackFrame frame : frames) {
      isObserved |= frame.getClassName().startsWith(packagePrefix);
      stackHash =
          31 * (31 * stackHash + frame.getClassName().hashCode()) + frame.getByteCodeIndex();
    }
    if (!isObserved) {
      return false;
    }
    Long previousNanos =
        lastCallNanos.put(
            new CallSite(
                node,
                stackHash,
                Math.round(SIZE_CLASS_RESOLUTION * Math.log1p((double) byteCount))),
            simulator.nowNanos());
    return previousNanos == null || simulator.nowNanos() - previousNanos > ROUTINE_INTERVAL_NANOS;
  }
}

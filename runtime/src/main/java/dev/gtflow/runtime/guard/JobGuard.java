package dev.gtflow.runtime.guard;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Optional;

/** The checks that a node inserts into a job's classes. They catch mistakes, and are no sandbox. */
public final class JobGuard {
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int LARGE_ARRAY_BYTES = 4096;
  private static final long MAX_ARRAY_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private JobGuard() {}

  /** Runs in each iteration of a loop that may allocate, and at the start of each lambda. */
  public static void pollAbort() {
    if (JobThread.abortCount != 0) {
      throwIfAborted();
    }
  }

  /** Runs before an array is created, and returns {@code length}. */
  public static int checkArrayLength(int length, int elementBytes) {
    if ((long) length * elementBytes >= LARGE_ARRAY_BYTES) {
      checkArrayBytes((long) length * elementBytes);
    }
    return length;
  }

  /** Runs before {@link java.nio.ByteBuffer#allocate}, and returns {@code capacity}. */
  public static int checkBufferCapacity(int capacity) {
    if (capacity >= LARGE_ARRAY_BYTES) {
      JobThread.awaitFreeHeap();
    }
    return capacity;
  }

  /** Runs before a multidimensional array is created, and returns {@code lengths}. */
  public static int[] checkArrayLengths(int[] lengths, int elementBytes) {
    // The product can exceed a long.
    double arrayCount = 1;
    double byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      double length = Math.max(0, lengths[index]);
      byteCount +=
          arrayCount
              * (ARRAY_HEADER_BYTES
                  + length * (index == lengths.length - 1 ? elementBytes : Integer.BYTES));
      arrayCount *= length;
    }
    checkArrayBytes((long) byteCount);
    return lengths;
  }

  /** Replaces {@link System#exit}. */
  @SuppressWarnings("DoNotCallSuggester") // Only instrumented code calls it.
  public static void refuseExit(int status) {
    throw new JobLimitError(
        "job code must not end the process, but tried to with status " + status);
  }

  /** Replaces {@link Runtime#exit} and {@link Runtime#halt}. */
  public static void refuseExit(Runtime runtime, int status) {
    refuseExit(status);
  }

  /** Runs before {@link Method#invoke}. */
  public static void checkInvocation(Method method) {
    Class<?> owner = method.getDeclaringClass();
    if ((owner == Runtime.class || owner == System.class)
        && (method.getName().equals("exit") || method.getName().equals("halt"))) {
      throw new JobLimitError("job code must not end the process, but invoked " + method);
    }
  }

  /** Filters each method handle that job code looks up. */
  public static MethodHandle replaceExitHandle(MethodHandle handle)
      throws ReflectiveOperationException {
    if (handle.type().returnType() != void.class
        || handle.type().lastParameterType() != int.class) {
      return handle;
    }
    try {
      checkInvocation(MethodHandles.reflectAs(Method.class, handle));
      return handle;
    } catch (IllegalArgumentException | ClassCastException e) {
      // It is not the direct handle of a method.
      return handle;
    } catch (JobLimitError e) {
      return MethodHandles.lookup().findStatic(JobGuard.class, "refuseExit", handle.type());
    }
  }

  private static void throwIfAborted() {
    Optional<String> reason = JobThread.findCurrent().flatMap(JobThread::findAbortReason);
    if (reason.isPresent()) {
      throw JobLimitError.ofAbortedCall(reason.get());
    }
  }

  private static void checkArrayBytes(long byteCount) {
    if (byteCount > MAX_ARRAY_BYTES) {
      throw new JobLimitError(
          "an array of %d bytes exceeds the limit of %d, a quarter of the heap"
              .formatted(byteCount, MAX_ARRAY_BYTES));
    }
    JobThread.awaitFreeHeap();
  }
}

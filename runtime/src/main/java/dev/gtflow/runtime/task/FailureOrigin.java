package dev.gtflow.runtime.task;

import dev.gtflow.runtime.chain.StageFailure;
import java.io.IOError;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Whether a task's failure is due to its job or its node. */
enum FailureOrigin {
  JOB,
  NODE,
  /** Only another node can show it. */
  UNKNOWN;

  /** Job code may have built a cycle of causes. */
  private static final int MAX_CAUSE_COUNT = 20;

  static FailureOrigin classifyFailure(Throwable failure) {
    List<Throwable> causes = listCauses(failure);
    if (causes.stream().anyMatch(IOError.class::isInstance)) {
      return NODE;
    }
    boolean usesEnvironment =
        causes.stream()
            .anyMatch(cause -> cause instanceof IOException || cause instanceof LinkageError);
    return failure instanceof StageFailure && !usesEnvironment ? JOB : UNKNOWN;
  }

  /** Returns {@code failure} and its chain of causes. */
  static List<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .toList();
  }
}

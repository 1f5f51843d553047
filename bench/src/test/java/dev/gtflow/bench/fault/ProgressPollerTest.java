package dev.gtflow.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.range.HashRange;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProgressPollerTest {
  @Test
  void failsWhenATaskStaysSuspended() {
    assertThatThrownBy(() -> pollThroughStates("restoring", "suspended", "suspended", "running"))
        .hasMessage("expected output, but join[0] is suspended: job code failed");
  }

  @Test
  void waitsThroughARestoreAndATransientSuspension() throws InterruptedException {
    assertThat(pollThroughStates("restoring", "restoring", "suspended", "running"))
        .isEqualTo("line");
  }

  /** Output appears once the task has been seen in all {@code states}. */
  private static String pollThroughStates(String... states) throws InterruptedException {
    Iterator<String> remaining = List.of(states).iterator();
    return new ProgressPoller(() -> List.of(createTask(remaining.next())), Duration.ZERO)
        .pollUntilPresent(
            "output",
            Duration.ofMinutes(1),
            0,
            () -> remaining.hasNext() ? Optional.<String>empty() : Optional.of("line"));
  }

  private static TaskSummary createTask(String state) {
    return new TaskSummary(
        "join[0]",
        List.of("join"),
        0,
        0,
        HashRange.FULL,
        "a",
        1,
        state,
        "job code failed",
        0,
        0,
        0,
        0,
        0,
        0,
        TimeShares.NONE,
        List.of());
  }
}

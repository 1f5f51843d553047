package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.ThreadSample;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TaskMonitorTest {
  @Test
  void statusNamesALongWaitForStoredState() {
    TaskGroup group = new TaskGroup(0, TaskGroup.Kind.CHAIN, 1);
    TaskMonitor monitor =
        new TaskMonitor(new TaskSpec(new TaskId(1, 0, 0), 1, null, group, null, null), 0);

    monitor.beginStateRead(0);

    assertThat(monitor.createStatus(MILLISECONDS.toNanos(400), null, Optional.empty()).stallCause())
        .isEmpty();
    assertThat(monitor.createStatus(MILLISECONDS.toNanos(600), null, Optional.empty()).stallCause())
        .hasValueSatisfying(cause -> assertThat(cause).contains("stored state"));
  }

  @Test
  void aLongFlushOfKeysIsAWaitForStateAndNotStuckJobCode() {
    TaskGroup group = new TaskGroup(0, TaskGroup.Kind.CHAIN, 1);
    TaskMonitor monitor =
        new TaskMonitor(new TaskSpec(new TaskId(1, 0, 0), 1, null, group, null, null), 0);
    monitor.publishState(TaskState.RUNNING);
    long endNanos = MILLISECONDS.toNanos(5000);
    monitor.enterUserCode(0, () -> false);

    monitor.runStateTransfer(
        () -> {
          monitor.sampleTime(endNanos, ThreadSample.UNKNOWN, 0);
          TaskStatus status = monitor.createStatus(endNanos, null, Optional.empty());
          assertThat(status.stallCause()).isEmpty();
          assertThat(status.time().state()).isEqualTo(1000);
        },
        () -> 0);
    monitor.leaveUserCode();
  }

  @Test
  void theWaitForStoredStateDoesNotCountAsJobCode() {
    TaskMonitor monitor =
        new TaskMonitor(new TaskSpec(new TaskId(1, 0, 0), 1, null, null, null, null), 0);
    monitor.enterUserCode(100, () -> false);

    monitor.beginStateRead(110);
    assertThat(monitor.getUserCodeNanos(5000)).isEqualTo(10);
    monitor.endStateRead(6000);

    assertThat(monitor.getUserCodeNanos(6005)).isEqualTo(15);
    monitor.leaveUserCode();
  }

  @Test
  void aWaitForACoreIsNoWorkThatASplitWouldShare() {
    TaskGroup group = new TaskGroup(0, TaskGroup.Kind.CHAIN, 1);
    TaskMonitor monitor =
        new TaskMonitor(new TaskSpec(new TaskId(1, 0, 0), 1, null, group, null, null), 0);
    monitor.publishState(TaskState.RUNNING);
    monitor.getTime().setActivity(Activity.COMPUTE, 0);
    long nowNanos = 0;
    for (int sample = 0; sample < 100; sample++) {
      nowNanos += MILLISECONDS.toNanos(500);
      monitor.sampleTime(nowNanos, new ThreadSample(nowNanos / 4, false), 0);
      monitor.sampleLoad(nowNanos, 0);
    }

    assertThat(monitor.createStatus(nowNanos, null, Optional.empty()).computeWorkPermille())
        .isBetween(245, 255);
  }
}

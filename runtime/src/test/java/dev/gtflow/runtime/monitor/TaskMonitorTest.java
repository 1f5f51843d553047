package dev.gtflow.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.spec.TaskSpec;
import org.junit.jupiter.api.Test;

class TaskMonitorTest {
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
}

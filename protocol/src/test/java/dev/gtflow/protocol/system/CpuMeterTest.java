package dev.gtflow.protocol.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  private static final int PLATFORM_PERCENT = 33;

  @TempDir Path root;

  @Test
  void takesTheLowerOfTheAffinityAndTheLimitsOfAllAncestors() throws IOException {
    CpuMeter meter = new CpuMeter(root, () -> PLATFORM_PERCENT);
    assertThat(meter.readMillicores()).isEqualTo(1000 * Runtime.getRuntime().availableProcessors());

    writeFile("proc/self/status", "Cpus_allowed:\t17\nCpus_allowed_list:\t0-2,4\n");
    writeFile("proc/self/cgroup", "0::/pod/node\n");
    writeFile("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n");
    assertThat(meter.readMillicores()).isEqualTo(4000);

    writeFile("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
    assertThat(meter.readMillicores()).isEqualTo(1500);
  }

  @Test
  void readsTheLimitOfVersion1AtTheMountPoint() throws IOException {
    CpuMeter meter = new CpuMeter(root, () -> PLATFORM_PERCENT);
    writeFile("proc/self/status", "Cpus_allowed_list:\t0-7\n");
    writeFile("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
    assertThat(meter.readMillicores()).isEqualTo(8000);

    writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
    assertThat(meter.readMillicores()).isEqualTo(500);
  }

  @Test
  void utilizationCountsOnlyTheAllowedCores() throws IOException {
    CpuMeter meter = new CpuMeter(root, () -> PLATFORM_PERCENT);
    writeFile("proc/self/status", "Cpus_allowed_list:\t1\n");
    writeFile(
        "proc/stat", "cpu  0 0 0 200 0 0 0 0\ncpu0 0 0 0 100 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0\n");
    meter.samplePercent();

    writeFile(
        "proc/stat",
        "cpu  70 0 20 310 0 0 0 0\ncpu0 0 0 0 200 0 0 0 0\ncpu1 70 0 20 110 0 0 0 0\n");
    assertThat(meter.samplePercent()).isEqualTo(90);

    writeFile("proc/self/status", "Cpus_allowed_list:\t0-1\n");
    assertThat(meter.samplePercent()).isEqualTo(PLATFORM_PERCENT);
  }

  private void writeFile(String name, String content) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), content);
  }
}

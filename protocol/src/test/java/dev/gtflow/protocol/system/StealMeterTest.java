package dev.gtflow.protocol.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMeterTest {
  @Test
  void reportsTheRecentShareOfTheDemand(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    StealMeter meter = new StealMeter(file);
    assertThat(meter.samplePercent(0)).isZero();

    Files.writeString(file, "cpu  100 0 0 5000 0 0 0 9000 0 0\ncpu0 1 2 3\n");
    assertThat(meter.samplePercent(SECONDS.toNanos(10))).isZero();
    Files.writeString(file, "cpu  140 0 30 5900 20 0 10 9100 0 0\n");
    assertThat(meter.samplePercent(SECONDS.toNanos(20))).isEqualTo(50);
    Files.writeString(file, "cpu  530 0 30 6500 20 0 10 9100 0 0\n");
    assertThat(meter.samplePercent(SECONDS.toNanos(30))).isEqualTo(10);
  }
}

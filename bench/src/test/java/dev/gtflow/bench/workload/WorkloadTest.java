package dev.gtflow.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  private record Line(Source source, long scheduledNanos, String text) {
    String getField(int index) {
      return text.split(",", -1)[index];
    }
  }

  private final WorkloadOptions options = new WorkloadOptions();
  @TempDir Path directory;

  @BeforeEach
  void reduceLoad() {
    options.eventsPerSecond = 10_000;
    options.gatewayCount = 1;
    options.truckCount = 101;
    options.badLinesPerMillion = 10_000;
  }

  @Test
  void generatesSameLinesOnlyForSameSeed() throws IOException {
    List<Line> lines = readLines(0);
    assertThat(readLines(0)).isEqualTo(lines);
    options.seed++;
    assertThat(readLines(0)).isNotEqualTo(lines);
  }

  @Test
  void sendsHotTrucksTheirShareAndEndsWithEveryIgnitionOff() throws IOException {
    List<Line> lines = readLines(0);

    assertThat(lines).extracting(Line::scheduledNanos).isSorted();
    assertThat(lines)
        .filteredOn(line -> line.getField(0).equals("T000000"))
        .hasSizeBetween(1900, 2300);
    assertThat(lines.subList(lines.size() - options.truckCount, lines.size()))
        .allMatch(line -> line.getField(8).equals("0"))
        .extracting(line -> line.getField(0))
        .doesNotHaveDuplicates();
  }

  @Test
  void movesHotSetAfterEachPeriod() throws IOException {
    options.hotPeriodMillis = 500;
    List<Line> lines = readLines(0);

    assertThat(List.of("T000000", "T000001"))
        .allSatisfy(
            truck ->
                assertThat(lines)
                    .filteredOn(line -> line.getField(0).equals(truck))
                    .hasSizeBetween(900, 1300));
  }

  @Test
  void dividesCollidingKeysAmongGateways() throws IOException {
    options.gatewayCount = 2;
    options.keyStyle = KeyStyle.COLLIDING;
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < options.gatewayCount; index++) {
      readLines(index).stream().map(line -> line.getField(0)).distinct().forEach(keys::add);
    }

    assertThat(keys).hasSize(options.truckCount).doesNotHaveDuplicates();
    assertThat(keys).extracting(String::hashCode).containsOnly(keys.get(0).hashCode());
  }

  @Test
  void replaysRecordingAtAnotherSpeedAndRefusesTruncatedOne() throws IOException {
    List<Line> expected =
        readLines(0).stream()
            .map(line -> new Line(line.source(), line.scheduledNanos() / 4, line.text()))
            .toList();
    Path file = new InputDirectory(directory).resolveRecording(0);
    Recording.writeFile(options.openStream(0, Duration.ofSeconds(1)), file);
    options.inputDirectory = directory;
    options.speed = 4;
    assertThat(readLines(0)).isEqualTo(expected);

    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    assertThatIOException().isThrownBy(() -> readLines(0)).withMessageContaining("truncated");
  }

  @Test
  void replaysTextFilesWithByteOrderMarkCarriageReturnsAndLongestLine() throws IOException {
    String longestLine = "x".repeat(LineFileReader.MAX_LINE_BYTES);
    Files.writeString(directory.resolve("plans-0.txt"), "p\n");
    Files.writeString(
        directory.resolve("telemetry-0.txt"), "\uFEFFa\r\n\r\n\n" + longestLine + "\r\nb\rc");
    options.inputDirectory = directory;

    assertThat(readLines(0))
        .containsExactly(
            new Line(Source.PLANS, 0, "p"),
            new Line(Source.TELEMETRY, 0, "a"),
            new Line(Source.TELEMETRY, 100_000, longestLine),
            new Line(Source.TELEMETRY, 200_000, "b\rc"));
  }

  private List<Line> readLines(int gatewayIndex) throws IOException {
    List<Line> lines = new ArrayList<>();
    try (LineStream stream = options.openStream(gatewayIndex, Duration.ofSeconds(1))) {
      stream.readAllLines(
          (source, scheduledNanos, bytes, offset, length) ->
              lines.add(
                  new Line(source, scheduledNanos, new String(bytes, offset, length, ISO_8859_1))));
    }
    return lines;
  }

  @Test
  void swingAlternatesBetweenTheRateAndAFractionOfIt() {
    WorkloadOptions swinging = new WorkloadOptions();
    swinging.swingFactor = 4;
    swinging.swingMillis = 1;

    assertThat(
            LongStream.of(500_000, 1_000_000, 1_125_000, 1_250_000, 1_750_000)
                .map(swinging::applySwing))
        .containsExactly(500_000L, 1_000_000L, 1_500_000L, 2_000_000L, 2_500_000L);
  }
}

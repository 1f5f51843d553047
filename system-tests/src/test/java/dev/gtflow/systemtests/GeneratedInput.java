package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A finite workload in memory with its expected output, for tests that send it themselves. */
final class GeneratedInput {
  interface SinkContent {
    List<String> readJsonRecords(String sinkName) throws Exception;
  }

  final List<String> telemetry = new ArrayList<>();
  final List<String> plans = new ArrayList<>();
  private final OutputChecker checker;
  private final LineConsumer reference;

  GeneratedInput(WorkloadOptions workload, Duration duration) throws IOException {
    checker = new OutputChecker(workload.windowMillis, false, true);
    reference = checker.createInput();
    try (LineStream stream = workload.openStream(0, duration)) {
      stream.readAllLines(
          (source, scheduledNanos, bytes, offset, length) ->
              addLine(source, new String(bytes, offset, length, StandardCharsets.ISO_8859_1)));
    }
  }

  /** Adds a line in which each character stands for one byte. */
  void addLine(Source source, String line) {
    reference.acceptLine(source, 0, encodeLines(List.of(line)), 0, line.length());
    (source == Source.PLANS ? plans : telemetry).add(line);
  }

  /** Returns the original bytes of {@code lines}, some of which are not valid UTF-8. */
  static byte[] encodeLines(List<String> lines) {
    return String.join("\n", lines).getBytes(StandardCharsets.ISO_8859_1);
  }

  void assertExactOutput(SinkContent content) throws Exception {
    reference.flush();
    for (Sink sink : checker.listSinks()) {
      List<String> records = content.readJsonRecords(sink.getName());
      assertThat(records).as(sink.getName()).isNotEmpty();
      records.forEach(json -> checker.checkRecord(sink, json));
    }
    checker.checkCompleteness();
    assertThat(checker.getViolations().getDescriptions()).isEmpty();
  }
}

package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.fault.FaultSchedule;
import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.load.JobHandle;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import dev.gtflow.bench.workload.WorkloadOptions;

/** A finite workload in memory with its expected output, for tests that send it themselves. */
final class GeneratedInput {
  interface SinkContent {
    List<String> readJsonRecords(String sinkName) throws Exception;
  }

  final List<String> telemetry = new ArrayList<>();
  final List<String> plans = new ArrayList<>();
  private final OutputChecker checker;

  GeneratedInput(WorkloadOptions workload, Duration duration) throws IOException {
    checker = new OutputChecker(workload.windowMillis, false, true);
    LineConsumer reference = checker.createInput();
    LineConsumer collector =
        (source, scheduledNanos, bytes, offset, length) -> {
          reference.acceptLine(source, scheduledNanos, bytes, offset, length);
          String line = new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
          (source == Source.PLANS ? plans : telemetry).add(line);
        };
    try (LineStream stream = workload.openStream(0, duration)) {
      stream.readAllLines(collector);
    }
  }

  /** Returns the original bytes of {@code lines}, some of which are not valid UTF-8. */
  static byte[] encodeLines(List<String> lines) {
    return String.join("\n", lines).getBytes(StandardCharsets.ISO_8859_1);
  }

  void assertExactOutput(SinkContent content) throws Exception {
    for (Sink sink : Sink.values()) {
      List<String> records = content.readJsonRecords(sink.getName());
      assertThat(records).as(sink.getName()).isNotEmpty();
      records.forEach(json -> checker.checkRecord(sink, json));
    }
    checker.checkCompleteness();
    assertThat(checker.getViolations().getDescriptions()).isEmpty();
  }
}

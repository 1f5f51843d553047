package dev.gtflow.runtime.source;

import static dev.gtflow.runtime.route.CopyJobCluster.createLines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.StreamCoverage;
import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.host.TaskPlugin;
import dev.gtflow.runtime.host.TaskRouter;
import dev.gtflow.runtime.route.CopyJobCluster;
import dev.gtflow.runtime.task.TaskContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a producer and a sink just below a power of two, from prepared checkpoint sections. */
class LargeOffsetTest {
  record SinkSection(
      List<Long> blockRanges,
      long rolledOffset,
      List<Long> pendingBlocks,
      List<SinkChunk> chunks) {}

  @ParameterizedTest
  @ValueSource(longs = {(1L << 31) - 150, (1L << 32) - 150})
  void sequenceNumbersAndOffsetsCrossIntegerLimits(long startCount) {
    StreamPosition start = new StreamPosition(startCount, 42);
    ProducerTable.Row row =
        new ProducerTable.Row(
            "gateway",
            new ProducerEntry.Registration(ProducerEntry.Kind.DIRECT, 1, 1, 1),
            start,
            0,
            false,
            startCount,
            Optional.empty());
    Map<String, Bytes> sections =
        Map.of(
            "source/keyed",
                Bytes.concatenate(
                    SectionFormat.encode(
                        ProducerTable.Section.class,
                        new ProducerTable.Section(List.of(row), 0, Map.of(), Bytes.EMPTY, 0),
                        FormatLevel.CURRENT)),
            "sink/keyed-out",
                WireFormat.of(SinkSection.class)
                    .encode(new SinkSection(List.of(), startCount, List.of(), List.of())));
    CopyJobCluster cluster =
        new CopyJobCluster(1, 1, plugin -> new PreloadingPlugin(plugin, sections));
    ProducerOptions options =
        ProducerOptions.DEFAULT.withResumeToken(
            new ResumeToken(
                0,
                CopyJobCluster.JOB_ID,
                "keyed",
                "gateway",
                startCount,
                Map.of(),
                Optional.of(
                    new StreamCoverage(
                        cluster.getTask(0).groupId(),
                        start.hash(),
                        List.of(new RangeSequence(HashRange.FULL, startCount))))));

    cluster.sendLines(cluster.openProducer(options), createLines(0, 200));
    AsyncProducer restarted = cluster.openProducer(options);
    cluster.sendLines(restarted, createLines(0, 400));
    cluster.restartNode(cluster.getOwner(0));

    assertThat(restarted.getAcknowledgedCount()).isEqualTo(startCount + 400);
    Cursor cursor =
        new Cursor(
            CopyJobCluster.JOB_ID, "keyed-out", Map.of(cluster.getTask(0), startCount + 100));
    AsyncReader reader =
        cluster.startClient().createReader("keyed-out", ReaderOptions.TO_END.withCursor(cursor));
    assertThat(cluster.readToEnd(reader)).isEqualTo(createLines(100, 400));
    assertThat(reader.getCursor().offsets()).containsValue(startCount + 400);
  }

  /** Restores {@code sections} into a plugin's participants before the log is replayed. */
  private record PreloadingPlugin(TaskPlugin plugin, Map<String, Bytes> sections)
      implements TaskPlugin {
    @Override
    public void start(TaskRouter router) {
      plugin.start(router);
    }

    @Override
    public void install(TaskContext context) {
      InvocationHandler handler =
          (proxy, method, arguments) -> {
            if (method.getName().equals("addParticipant") && sections.containsKey(arguments[0])) {
              ((CheckpointParticipant) arguments[1]).restoreSection(sections.get(arguments[0]));
            }
            return method.invoke(context, arguments);
          };
      plugin.install(
          (TaskContext)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {TaskContext.class}, handler));
    }
  }
}

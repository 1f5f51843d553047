package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryFormat;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.TypedSources;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replays into binary sources. */
class SourceInputTest {
  record Archived(long odometer, String truck, Instant time) {}

  record Position(String truck, Instant time) {}

  record Reordered(Instant time, String truck) {}

  private static final Codec<Archived> ARCHIVED = Codecs.ofRecord(Archived.class);
  private static final Key<String> TRUCK = Key.ofString("truck");
  private static final Instant TIME = Instant.parse("2027-01-04T00:00:00Z");
  private static final Job KEYED_JOB =
      (pipeline, parameters) ->
          pipeline
              .readRecords("in", createFormat(Position.class), TRUCK, Position::truck)
              .writeTo("out", Guarantee.orderedBy(TRUCK).exactlyOnce());

  @Test
  void convertsDecodedRecordsForAKeyedSource() {
    JobTester tester = new JobTester(KEYED_JOB, Map.of(), 1);

    replayRecords(KEYED_JOB, tester, new Archived(7, "T1", TIME));

    assertThat(tester.readSink("out", Position.class)).containsExactly(new Position("T1", TIME));
    assertThatThrownBy(
            () -> new SourceInput(describeSource(KEYED_JOB), ARCHIVED.getSchema(), "time"))
        .hasMessageContaining("--key-field");
  }

  @Test
  void derivesNoMarkFromReplayedRecords() {
    Job job =
        (pipeline, parameters) ->
            pipeline
                .readEvents(
                    "in",
                    createFormat(Position.class),
                    Completeness.ofPartitions(Position::time, "2")
                        .withDerivedMarks(Duration.ofHours(1), Position::truck, 1))
                .writeTo("out", Guarantee.unordered().exactlyOnce());
    JobTester tester = new JobTester(job, Map.of(), 1);

    replayRecords(
        job,
        tester,
        new Archived(1, "T1", TIME.plus(Duration.ofDays(9))),
        new Archived(1, "T2", TIME));

    assertThat(tester.readSink("out", Position.class)).hasSize(2);
  }

  @Test
  void recordOfAnotherVersionBecomesADeadLetter() {
    JobTester tester =
        new JobTester(
            (pipeline, parameters) ->
                pipeline
                    .readRecords("in", createFormat(Reordered.class), TRUCK, Reordered::truck)
                    .writeTo("out", Guarantee.orderedBy(TRUCK).exactlyOnce()),
            Map.of(),
            1);

    replayRecords(KEYED_JOB, tester, new Archived(7, "T1", TIME));

    assertThat(tester.readSink("in-dead-letters", DeadLetter.class))
        .singleElement()
        .asString()
        .contains("before an upgrade");
  }

  @Test
  void passesUndecodedRecords() {
    SourceInput input =
        new SourceInput(describeSource(KEYED_JOB), BinaryRecord.CODEC.getSchema(), "key");
    Text record = Text.of("any bytes");

    assertThat(input.createConverter().apply(record)).isSameAs(record);
  }

  private static <T extends Record> BinaryFormat<T> createFormat(Class<T> type) {
    return BinaryFormat.of(
        Codecs.ofRecord(type),
        (key, value) -> {
          throw new IllegalStateException("a replay must not call the decoder");
        });
  }

  private static void replayRecords(Job job, JobTester tester, Archived... records) {
    SourceInput input = new SourceInput(describeSource(job), ARCHIVED.getSchema(), "truck");
    Stream.of(records)
        .map(ARCHIVED::encode)
        .map(bytes -> input.createConverter().apply(Text.wrap(bytes, 0, bytes.length)))
        .map(text -> BinaryRecord.CODEC.decode(text.getArray(), text.getOffset(), text.getLength()))
        .forEach(record -> tester.sendBinary("in", record));
    tester.flush();
  }

  private static JobEndpoints.Endpoint describeSource(Job job) {
    JobGraph graph = Jobs.build(job, Map.of()).graph();
    Stage source = graph.getStage("in");
    return new JobEndpoints.Endpoint(
        "in",
        source.getExternalSchema(),
        source.key(),
        source.keyRule(),
        false,
        List.of(),
        TypedSources.findDecodedSchema(graph, source));
  }
}

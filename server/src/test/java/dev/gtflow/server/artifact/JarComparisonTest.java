package dev.gtflow.server.artifact;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.runtime.upgrade.GroupingCheck;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares compiled versions of a job in which no sample reaches the stage "total". */
class JarComparisonTest {
  private static final String SOURCE =
      """
      import dev.gtflow.api.*;
      import dev.gtflow.api.codec.*;
      import dev.gtflow.api.library.*;
      import dev.gtflow.api.operator.*;
      import dev.gtflow.api.state.*;
      import java.time.Duration;

      public class TripJob implements Job {
        public void define(Pipeline pipeline, JobParameters parameters) {
          Key<String> truck = Key.ofString("truck");
          var output = new Output<>("output", Codecs.STRING);
          var trips = pipeline.readLines("lines", truck, ',', 0)
              .process("parse", context -> new Parser(context.getEmitter(output)), output).get(output)
              .keyBy(truck, line -> line.split(",")[0] /*ALIAS*/);
          trips.aggregateWindows("windows",
                  Windows.ofTumbling(line -> 0, Duration.ofMinutes(60 /*SIZE*/), Duration.ofHours(1)),
                  WindowAggregate.ofCount(Codecs.LONG, (key, window, count) -> count))
              .writeTo("counts", Guarantee.unordered().exactlyOnce());
          trips.process("bill", Guarantee.orderedBy(truck).exactlyOnce(),
                  context -> new Biller(context.getValueState("last", Codecs.STRING), context.getEmitter(output)), output)
              .get(output).keyBy(Key.ofString("customer"), line -> line.split(",")[1] /*SELECTOR*/)
              .commitArrivalOrder("total").process("format", context -> new Printer(context.getEmitter(output)), output)
              .get(output).writeTo("totals", Guarantee.unordered().exactlyOnce());
        }
      }
      record Parser(Emitter<String> lines) implements OneInputOperator<Text> {
        public void process(Text line) { lines.emit(line.toString() /*PARSER*/); }
      }
      record Biller(ValueState<String> last, Emitter<String> lines) implements OneInputOperator<String> {
        public void process(String line) {
          if (last.get() != null) { lines.emit(Names.clean(line) /*BILLER*/); }
          last.set(line);
        }
      }
      class Names {
        static String clean(String line) { return line /*HELPER*/; }
      }
      record Printer(Emitter<String> lines) implements OneInputOperator<String> {
        public void process(String line) { lines.emit(line /*PRINTER*/); }
      }
      """;
  private static final Map<String, List<Bytes>> SAMPLES =
      Map.of("lines", List.of(Bytes.encodeUtf8("t1,c1"), Bytes.encodeUtf8("t2,c2")));

  @TempDir private static Path directory;
  private static LoadedJob oldJob;

  @BeforeAll
  static void compileOldJob() throws IOException {
    oldJob = compileJob(SOURCE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PRINTER  | .toUpperCase()      | true
          PARSER   | .intern()           | true
          PARSER   | .replace("c", "C")  | false
          BILLER   | .toUpperCase()      | false
          HELPER   | .toUpperCase()      | false
          SELECTOR | .toUpperCase()      | false
          """)
  void decidesAnUnreachedStageOnlyIfItsPathKeepsItsCode(
      String marker, String addition, boolean isDecided) throws IOException {
    List<StateConflict> conflicts = compareWith(oldJob.graph(), marker, addition, SAMPLES);

    assertThat(conflicts.stream().map(StateConflict::stageName))
        .isEqualTo(isDecided ? List.of() : List.of("total"));
  }

  @Test
  void ignoresLineNumbers() throws IOException {
    assertThat(compareWith(oldJob.graph(), "SELECTOR", "\n\n", SAMPLES)).isEmpty();
  }

  @Test
  void triesTheConstantsOfChangedClassesAsKeys() throws IOException {
    assertThat(compareWith(oldJob.graph(), "ALIAS", ".replace(\"t2999\", \"t5\")", SAMPLES))
        .anyMatch(conflict -> conflict.reason().contains("\"t2999\", whose records now get"));
  }

  @Test
  void aJobOfFormatLevel3HasItsWindowsComparedAndNeedsSamples() throws IOException {
    WireFormat<JobGraph> format = WireFormat.of(JobGraph.class);
    JobGraph stored = format.decode(format.encode(oldJob.graph(), FormatLevel.V3), FormatLevel.V3);
    assertThat(stored.getStage("windows").windows()).isEmpty();
    assertThat(oldJob.graph().implementsGraph(stored)).isTrue();

    assertThat(compareWith(stored, "SIZE", "- 20", Map.of()))
        .anyMatch(conflict -> conflict.reason().contains("PT40M every PT40M instead of"))
        .anyMatch(
            conflict -> conflict.reason().contains("\"bill\" has state, and its keys cannot"));
  }

  @Test
  void randomKeysAreDetectedAlsoIfTheComparisonReachesItsTimeout() throws IOException {
    // Only the first sample keeps its key.
    LoadedJob job =
        compileJob(
            SOURCE.replace(
                "/*ALIAS*/", "+ (line.equals(\"t0,c\") ? \"\" : java.util.UUID.randomUUID())"));
    List<Bytes> samples =
        IntStream.range(0, 100).mapToObj(index -> Bytes.encodeUtf8("t" + index + ",c")).toList();

    List<StateConflict> conflicts =
        new GroupingCheck(job.graph(), job, MigrationRules.NONE, false)
            .compareVersions(
                job,
                Map.of("lines", samples),
                JarComparison.describeChange(job, Map.of(), job, Map.of(), false),
                0,
                () -> {
                  AtomicInteger remainingSampleCount = new AtomicInteger(30);
                  return () -> remainingSampleCount.getAndDecrement() > 0;
                });

    assertThat(conflicts)
        .anyMatch(conflict -> conflict.reason().contains("another key in each run"))
        .noneMatch(StateConflict::isProven);
  }

  private static List<StateConflict> compareWith(
      JobGraph storedGraph, String marker, String addition, Map<String, List<Bytes>> samples)
      throws IOException {
    LoadedJob newJob = compileJob(SOURCE.replace("/*" + marker + "*/", addition));
    return new GroupingCheck(storedGraph, newJob, MigrationRules.NONE, false)
        .compareVersions(
            oldJob,
            samples,
            JarComparison.describeChange(oldJob, Map.of(), newJob, Map.of(), false),
            0,
            () -> () -> true);
  }

  private static LoadedJob compileJob(String source) throws IOException {
    Path outputDirectory = Files.createTempDirectory(directory, "classes");
    Path file = Files.writeString(outputDirectory.resolve("TripJob.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(content);
        DirectoryStream<Path> classFiles = Files.newDirectoryStream(outputDirectory, "*.class")) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
      jar.write("TripJob".getBytes(StandardCharsets.UTF_8));
      for (Path classFile : classFiles) {
        jar.putNextEntry(new JarEntry(classFile.getFileName().toString()));
        Files.copy(classFile, jar);
      }
    }
    return JobClassLoader.loadJob(new Bytes(content.toByteArray(), 0, content.size()), Map.of());
  }
}

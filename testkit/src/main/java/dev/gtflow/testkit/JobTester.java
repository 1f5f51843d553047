package dev.gtflow.testkit;

import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.CsvColumns;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.MigrationChecker;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.internal.plan.StateConflict;
import dev.gtflow.api.internal.plan.TaskLayouts;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.runtime.upgrade.CodeChange;
import dev.gtflow.runtime.upgrade.GroupingCheck;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job in the caller's thread. A seed decides the partition counts, how records are reordered
 * and repeated within each channel's type, and when tasks are restored from their checkpoints.
 */
public final class JobTester {
  private static final int SEED_COUNT = 20;

  /** The code of a run. {@code loader} builds it anew at each call. */
  private record Version(
      Supplier<LoadedJob> loader, Class<?> jobClass, Map<String, String> parameters) {
    static Version of(Job job, Map<String, String> parameters) {
      return new Version(() -> Jobs.build(job, parameters), job.getClass(), parameters);
    }
  }

  private final long seed;
  private final String name;
  private final JobChain chain;
  private long deploymentId;
  private Version version;
  private JobGraph graph;
  private JobExecution execution;

  /** Starts one run. Throws {@link JobRejectedException} if the job is ill-typed. */
  public JobTester(Job job, Map<String, String> parameters, long seed) throws JobRejectedException {
    this(Version.of(job, parameters), null, seed);
  }

  /** Starts a run whose plan has {@code options}, or random ones if that is null. */
  JobTester(LoadedJob job, @Nullable PlanOptions options, long seed) {
    this(new Version(() -> job, Job.class, Map.of()), options, seed);
  }

  private JobTester(Version version, @Nullable PlanOptions options, long seed) {
    this(version, options, seed, JobChain.TESTED_JOB_NAME, new JobChain());
  }

  private JobTester(
      Version version, @Nullable PlanOptions options, long seed, String name, JobChain chain) {
    this.name = name;
    this.chain = chain;
    this.seed = seed;
    this.version = version;
    this.graph = version.loader.get().graph();
    this.execution = new JobExecution(version.loader, options, seed, deploymentId);
    chain.addJob(name, this, graph);
  }

  /** Runs {@code test} with 20 seeds. A failure names its seed. */
  public static void forEachSeed(Job job, Consumer<JobTester> test) {
    forEachSeed(job, Map.of(), test);
  }

  /** Runs {@code test} with 20 seeds and the given job parameters. */
  public static void forEachSeed(
      Job job, Map<String, String> parameters, Consumer<JobTester> test) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      JobTester tester = new JobTester(job, parameters, seed);
      try {
        test.accept(tester);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("failed with seed " + seed + ": " + e.getMessage(), e);
      }
    }
  }

  /**
   * Starts the job whose sinks this one reads under {@code jobName}, and returns its tester. Throws
   * {@link JobRejectedException} if a sink does not fit. {@link #flush} also flushes that job, and
   * reads its new records. Without it, send to the source {@code JOB-SINK} directly.
   */
  public JobTester addUpstreamJob(String jobName, Job job, Map<String, String> parameters) {
    return new JobTester(Version.of(job, parameters), null, seed, jobName, chain);
  }

  /** Queues lines, without terminators, for a text source. An empty one is a record too. */
  public void sendLines(String sourceName, String... lines) {
    SourceKeyRule rule = getEndpoint(sourceName, StageKind.SOURCE, Codecs.STRING).keyRule();
    queueLines(sourceName, rule, Stream.of(lines).map(Text::of).toList());
  }

  /** Queues rows for a CSV source, whose columns are those of {@code header}. */
  public void sendCsv(String sourceName, String header, String... rows) {
    SourceKeyRule rule = getEndpoint(sourceName, StageKind.SOURCE, Codecs.STRING).keyRule();
    SourceFormat format =
        rule.format()
            .filter(SourceFormat::hasHeader)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "source \"" + sourceName + "\" does not take CSV with a header"));
    CsvColumns columns = CsvColumns.parseHeader(format, Text.of(header));
    queueLines(sourceName, rule, Stream.of(rows).map(Text::of).map(columns::addPrefix).toList());
  }

  /** Queues a record for a source without a key. */
  public <T> void sendRecord(String sourceName, Codec<T> codec, T record) {
    checkKeyRule(getEndpoint(sourceName, StageKind.SOURCE, codec), SourceKeyRule.Kind.NONE);
    execution.addSourceRecord(sourceName, null, Codecs.normalize(codec).encode(record));
  }

  /** Queues a record for a source whose producers supply the key. */
  public <K, T> void sendRecord(
      String sourceName, Key<K> key, K keyValue, Codec<T> codec, T record) {
    checkKeyRule(
        getEndpoint(sourceName, StageKind.SOURCE, codec), SourceKeyRule.Kind.PRODUCER_SUPPLIED);
    execution.addSourceRecord(
        sourceName, key.codec().encode(keyValue), Codecs.normalize(codec).encode(record));
  }

  /** Queues a record for a source of a binary format. */
  public void sendBinary(String sourceName, BinaryRecord record) {
    SourceKeyRule rule = getEndpoint(sourceName, StageKind.SOURCE, BinaryRecord.CODEC).keyRule();
    byte[] bytes = BinaryRecord.CODEC.encode(record);
    Text key = rule.createKeyExtractor().extractKey(Text.wrap(bytes, 0, bytes.length));
    execution.addSourceRecord(sourceName, key.toByteArray(), bytes);
  }

  /** Processes all queued records and due timers. An operator's exception propagates. */
  public void flush() {
    chain.readUpstreamSinks(name, execution);
    execution.runUntilIdle();
  }

  /**
   * Flushes, and continues with {@code job} as {@code job upgrade} would, or throws {@link
   * JobRejectedException}.
   */
  public void upgradeJob(Job job, Map<String, String> parameters) {
    upgradeJob(job, new UpgradeOptions(parameters, Map.of(), /* isReset= */ true));
  }

  /**
   * Takes the parameters, renames, defaults, the permission to lose data and the statement about
   * keys from {@code options}.
   */
  public void upgradeJob(Job job, UpgradeOptions options) {
    flush();
    Version next = Version.of(job, options.parameters());
    LoadedJob loaded = next.loader.get();
    MigrationRules rules = new MigrationRules(options.renames(), options.defaults());
    List<String> losses = MigrationChecker.checkMigration(graph, loaded.graph(), rules);
    if (!losses.isEmpty() && !options.allowsDataLoss()) {
      throw new JobRejectedException(
          losses.stream().map(loss -> "the upgrade deletes " + loss).toList());
    }
    PlanOptions defaults = JobChain.DEFAULT_OPTIONS;
    boolean isMigration =
        TaskLayouts.findInPlacePlan(
                Planner.createPlan(graph, defaults),
                Planner.createPlan(loaded.graph(), defaults),
                rules)
            .isEmpty();
    Runnable recordUpgrade = chain.checkUpgrade(name, loaded.graph(), rules);
    JobExecution upgraded = new JobExecution(next.loader, null, seed, ++deploymentId);
    upgraded.migrateFrom(execution, rules, isMigration, findConflicts(next, rules, options));
    recordUpgrade.run();
    version = next;
    graph = loaded.graph();
    execution = upgraded;
  }

  /** Flushes, and then advances the clock, which fires timers. */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration " + duration + " must not be negative");
    }
    chain.readUpstreamSinks(name, execution);
    execution.advanceTime(duration.toMillis());
  }

  /** Returns all records of a sink so far. */
  public <T extends Record> List<T> readSink(String sinkName, Class<T> type) {
    return readSink(sinkName, Codecs.ofRecord(type));
  }

  /** Returns all records of a sink so far. */
  public <T> List<T> readSink(String sinkName, Codec<T> codec) {
    getEndpoint(sinkName, StageKind.SINK, codec);
    return execution.getSink(sinkName).getRecords().stream()
        .map(record -> Codecs.normalize(codec).decode(record, 0, record.length))
        .toList();
  }

  JobExecution getExecution() {
    return execution;
  }

  /** A test has no jars, so two jobs count as the same code if they have the same class. */
  private List<StateConflict> findConflicts(
      Version next, MigrationRules rules, UpgradeOptions options) {
    if (options.allowsRegrouping()) {
      return List.of();
    }
    CodeChange change =
        new CodeChange(
            version.parameters,
            next.parameters,
            classNames -> version.jobClass.equals(next.jobClass),
            List.of());
    return new GroupingCheck(graph, next.loader.get(), rules, options.areKeysUnchanged())
        .compareVersions(
            version.loader.get(),
            execution.collectSamples(),
            change,
            execution.getTimeMillis(),
            () -> () -> true);
  }

  private void queueLines(String sourceName, SourceKeyRule rule, List<Text> lines) {
    KeyExtractor extractor = rule.createKeyExtractor();
    Optional<LineEncoder> encoder = rule.createLineEncoder();
    for (Text line : lines) {
      Text record = encoder.isPresent() ? encoder.get().encodeLine(line) : line;
      switch (rule.kind()) {
        case NONE, PRODUCER_SUPPLIED, BINARY_KEY, INPUT_PARTITION ->
            sendRecord(sourceName, Codecs.TEXT, record);
        case DELIMITED_FIELD, DECODED_FIELD ->
            execution.addSourceRecord(
                sourceName, extractor.extractKey(line).toByteArray(), record.toByteArray());
      }
    }
  }

  private Stage getEndpoint(String name, StageKind kind, Codec<?> codec) {
    Stage stage = graph.getStage(name);
    if (stage.kind() != kind) {
      throw new IllegalArgumentException(
          "stage \"" + name + "\" is a " + stage.kind() + ", not a " + kind);
    }
    if (!stage.getExternalSchema().equals(codec.getSchema())) {
      throw new IllegalArgumentException(
          "\"%s\" has records of %s, not %s"
              .formatted(
                  name,
                  stage.getExternalSchema().describeStructure(),
                  codec.getSchema().describeStructure()));
    }
    return stage;
  }

  private static void checkKeyRule(Stage source, SourceKeyRule.Kind expectedKind) {
    if (source.keyRule().kind() != expectedKind) {
      throw new IllegalArgumentException(
          "source \"%s\" has key rule %s, but this method needs %s"
              .formatted(source.name(), source.keyRule().kind(), expectedKind));
    }
  }
}

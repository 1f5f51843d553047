package dev.gtflow.runtime.chain;

import dev.gtflow.api.Completeness;
import dev.gtflow.api.EventFlow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.KeyedEventFlow;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.format.RecordFormat;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.query.KeyImage;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SimulatedRuns;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The first event-time task of a job, which gets encoded events and marks directly. */
final class EventTimeChain implements ChainEnvironment, ChainOutput {
  record Reading(String key, long millis, String text) {}

  static final Key<String> KEY = Key.ofString("key");
  static final Codec<Reading> READINGS = Codecs.ofRecord(Reading.class);

  final List<Reading> results = new ArrayList<>();
  final StateMemory memory;
  KeyedStore store;
  OperatorChain chain;
  private final SimulatedRuns runs = new SimulatedRuns(0);

  /** Whether the disks take no run. */
  boolean isStorageStalled;

  long deploymentId;
  long maxUsedBytes;
  int maxSectionBytes;

  final List<Bytes> sections = new ArrayList<>();
  private final LoadedJob job;
  private final ExecutionPlan plan;
  private final String stageName;

  /** Runs the task of stage {@code stageName}, where {@code wiring} leads from source to sink. */
  EventTimeChain(
      String stageName,
      long limitBytes,
      Function<KeyedEventFlow<String, Reading, ?>, EventFlow<Reading, ?>> wiring) {
    this.stageName = stageName;
    job =
        Jobs.build(
            (pipeline, parameters) ->
                wiring
                    .apply(
                        pipeline
                            .readEvents(
                                "in",
                                RecordFormat.ofJson(Reading.class),
                                "text",
                                Completeness.of(
                                    reading -> Instant.ofEpochMilli(reading.millis),
                                    List.of("north")))
                            .keyBy(KEY, Reading::key))
                    .writeTo("out", Guarantee.unordered().exactlyOnce()),
            Map.of());
    plan = Planner.createPlan(job.graph(), PlanOptions.of(1, true));
    memory = new StateMemory(limitBytes);
    restoreChain();
  }

  void restart() {
    writeCheckpoint();
    store.close();
    restoreChain();
  }

  /** Imports the logs of other tasks, as after a repartitioning. */
  void importState(EventTimeChain... sources) {
    for (EventTimeChain source : sources) {
      source.sections.forEach(section -> store.getLog().importSection(section, hash -> true));
      store.getLog().finishImport().join();
      store.getLog().finishReplay();
    }
  }

  void sendEvent(int inputIndex, Reading reading) {
    sendRecord(inputIndex, new EventCodec<>(READINGS).encode(new Event<>(reading.millis, reading)));
  }

  void sendMark(int inputIndex, long timeMillis) {
    Encoder mark = new Encoder();
    MarkCodec.writeMark(mark, new MarkCodec.Mark(0, timeMillis));
    sendRecord(inputIndex, mark.toByteArray());
  }

  /** Runs one round of callbacks and a checkpoint, and returns whether any callback ran. */
  boolean runCallbacks() {
    // A task starts no round while a checkpoint is needed.
    if (store.isCheckpointNeeded()) {
      writeCheckpoint();
    }
    boolean hasRun = chain.runResumptions();
    store.getLog().limitMemory();
    writeCheckpoint();
    return hasRun;
  }

  void runUntilIdle() {
    for (boolean hasRun = true; hasRun; ) {
      hasRun = runCallbacks();
    }
  }

  void writeCheckpoint() {
    maxUsedBytes = Math.max(maxUsedBytes, store.getUsedBytes());
    if (store.getLog().isSnapshotNeeded()) {
      store.getLog().beginSnapshot();
    }
    CheckpointSection section = store.getLog().writeSection();
    Bytes content = Bytes.wrap(Bytes.concatenate(section.parts()).toArray().clone());
    sections.add(content);
    maxSectionBytes = Math.max(maxSectionBytes, content.length());
    section.onDurable().run();
    if (!isStorageStalled) {
      runs.runFor(Duration.ofMillis(250));
    }
  }

  Bytes accessState(String key, Optional<Bytes> replacement) {
    Stage stage = job.graph().getStage(stageName);
    KeyImage image = new KeyImage(stage, List.of());
    if (replacement.isEmpty()) {
      Bytes encodedKey = Bytes.encodeUtf8(key);
      store.selectKey(encodedKey.array(), 0, encodedKey.length());
      store.getEditHandler(stageName).exposeState();
      return image.readImage(store);
    }
    return KeyImage.replaceImage(
            store,
            stage,
            /* hasTimerCallback= */ true,
            new KeyImage.Request(
                new TaskId(0, 0, 0),
                stageName,
                Bytes.encodeUtf8(key),
                image.getSchema(),
                replacement.get(),
                Optional.empty()))
        .image();
  }

  private void sendRecord(int inputIndex, byte[] record) {
    Encoder batch = new Encoder();
    Codecs.BYTES.write(batch, record);
    int channelId =
        job.graph().channels().indexOf(job.graph().getChannelsInto(stageName).get(inputIndex));
    if (chain.getChannelInput(channelId).processRecords(batch.getArray(), 0, batch.getLength())
        == 0) {
      throw new AssertionError("the state limit has paused the input");
    }
    store.getLog().limitMemory();
    if (store.isCheckpointNeeded()) {
      writeCheckpoint();
    }
  }

  private void restoreChain() {
    store = runs.createStore(memory, memory.limitInlineRuns(RunSettings.DEFAULT), 0);

    chain = new OperatorChain(plan, plan.getChainOf(stageName).groupId(), 0, job, this, store);
    sections.forEach(store.getLog()::restoreSection);
    store.getLog().finishReplay();
  }

  @Override
  public ChainOutput getChannelOutput(ChannelPlan channel) {
    return new ChainOutput() {
      @Override
      public void write(int index, byte[] array, int offset, int length) {}

      @Override
      public boolean hasCapacity() {
        return EventTimeChain.this.hasCapacity();
      }
    };
  }

  @Override
  public ChainOutput getSinkOutput(String sinkName) {
    return this;
  }

  @Override
  public long getDeploymentId() {
    return deploymentId;
  }

  @Override
  public long getCurrentTimeMillis() {
    return 0;
  }

  /** Ends a round of callbacks when a checkpoint is due, as the elapsed time would. */
  @Override
  public long nowNanos() {
    return store.isCheckpointNeeded() ? Long.MAX_VALUE / 2 : 0;
  }

  @Override
  public long requestIdleLimitMillis(long timeoutMillis) {
    return 0;
  }

  @Override
  public MetricCounter getCounter(String counterStageName, String counterName) {
    return amount -> {};
  }

  @Override
  public void write(int partition, byte[] array, int offset, int length) {
    results.add(READINGS.decode(array, offset, length));
  }

  @Override
  public boolean hasCapacity() {
    return true;
  }
}

package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.task.InputQueue;
import dev.gtflow.runtime.task.SinkWriter;
import dev.gtflow.runtime.task.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Feeds the source "in" with lines of the form "key,number,padding", and collects what the sink
 * "out" commits. Each source partition has keys of its own, whose numbers count from 0.
 */
final class GeneratedWorkload implements TaskPlugin {
  static final int KEYS_PER_PARTITION = 8;

  private static final long INPUT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Map<Integer, List<String>> linesBySinkPartition = new TreeMap<>();
  private int linesPerInterval;
  private long linesPerPartition;
  private int paddingLength;

  /** Lets each source partition generate {@code lineCount} more lines. */
  void addInput(int lineCount, int linesPerSecond, int newPaddingLength) {
    linesPerPartition += lineCount;
    linesPerInterval = linesPerSecond / 20;
    paddingLength = newPaddingLength;
  }

  long getLinesPerPartition() {
    return linesPerPartition;
  }

  int countOutput() {
    return linesBySinkPartition.values().stream().mapToInt(List::size).sum();
  }

  /** Returns each key's committed numbers, in the order of the sink. */
  Map<String, List<Long>> getOutputByKey() {
    Map<String, List<Long>> numbers = new TreeMap<>();
    for (List<String> lines : linesBySinkPartition.values()) {
      for (String line : lines) {
        String[] fields = line.split(",", 3);
        numbers.computeIfAbsent(fields[0], key -> new ArrayList<>()).add(Long.valueOf(fields[1]));
      }
    }
    return numbers;
  }

  @Override
  public void start(TaskRouter router) {}

  @Override
  public void install(TaskContext context) {
    ExecutionPlan plan =
        WireFormat.of(JobDefinition.class).decode(context.getJob().definition()).plan();
    List<String> stages = plan.getChain(context.getGroup().id()).getStageNames();
    if (stages.contains("in")) {
      Source source = new Source(context);
      context.addParticipant("source", source);
      source.generateInput();
    }
    if (stages.contains("out")) {
      int partition = context.getTaskId().partition();
      Sink sink =
          new Sink(linesBySinkPartition.computeIfAbsent(partition, key -> new ArrayList<>()));
      context.addParticipant("sink", sink);
      context.setSinkWriter("out", sink);
    }
  }

  /** A participant whose every section is enough to restore it. */
  private abstract static class SelfContainedParticipant implements CheckpointParticipant {
    boolean hasChanges;

    @Override
    public boolean hasChanges() {
      return hasChanges;
    }

    @Override
    public void beginSnapshot() {
      hasChanges = true;
    }

    @Override
    public boolean isSnapshotComplete() {
      return true;
    }
  }

  private final class Source extends SelfContainedParticipant {
    private final TaskContext context;
    private long position;

    Source(TaskContext context) {
      this.context = context;
    }

    void generateInput() {
      context.getLoop().schedule(INPUT_INTERVAL_NANOS, this::generateInput);
      InputQueue queue = context.getSourceQueue("in");
      long end = Math.min(linesPerPartition, position + linesPerInterval);
      if (!context.isProcessing() || queue.getQueuedBytes() > 0 || end <= position) {
        return;
      }
      WireWriter batch = new WireWriter();
      for (long index = position; index < end; index++) {
        String key = context.getTaskId().partition() + "-" + index % KEYS_PER_PARTITION;
        batch.writeString(key + "," + index / KEYS_PER_PARTITION + "," + "x".repeat(paddingLength));
      }
      queue.submit(
          batch.toBytes(),
          (records, recordCount, isBatchComplete) -> {
            position += recordCount;
            hasChanges = true;
          });
    }

    @Override
    public CheckpointSection writeSection() {
      hasChanges = false;
      return new CheckpointSection(Bytes.encodeUtf8(Long.toString(position)));
    }

    @Override
    public void restoreSection(Bytes section) {
      position = Long.parseLong(section.decodeUtf8());
    }
  }

  private static final class Sink extends SelfContainedParticipant implements SinkWriter {
    record Section(int offset, List<String> lines) {}

    private final List<String> committedLines;
    private List<String> pendingLines = new ArrayList<>();
    private int offset;

    Sink(List<String> committedLines) {
      this.committedLines = committedLines;
    }

    @Override
    public void write(byte[] array, int arrayOffset, int length) {
      pendingLines.add(new Bytes(array, arrayOffset, length).decodeUtf8());
      hasChanges = true;
    }

    @Override
    public boolean hasCapacity() {
      return true;
    }

    @Override
    public CheckpointSection writeSection() {
      Section section = new Section(offset, pendingLines);
      offset += pendingLines.size();
      pendingLines = new ArrayList<>();
      hasChanges = false;
      return new CheckpointSection(
          WireFormat.of(Section.class).encode(section), () -> publishSection(section));
    }

    @Override
    public void restoreSection(Bytes data) {
      Section section = WireFormat.of(Section.class).decode(data);
      offset = section.offset() + section.lines().size();
      publishSection(section);
    }

    private void publishSection(Section section) {
      if (section.offset() == committedLines.size()) {
        committedLines.addAll(section.lines());
      }
    }
  }
}

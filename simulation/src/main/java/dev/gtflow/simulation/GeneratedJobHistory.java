package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.SinkBatch;
import dev.gtflow.simulation.JobHistory.SinkRead;
import dev.gtflow.simulation.jobs.GeneratedInput;
import dev.gtflow.simulation.jobs.GeneratedJob;
import dev.gtflow.simulation.jobs.GeneratedJob.SinkModel;
import dev.gtflow.simulation.jobs.Item;
import dev.gtflow.simulation.jobs.KeyModel;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Compares each record of a {@link GeneratedJob} with its key's model, when it is first read. */
final class GeneratedJobHistory implements JobHistory {
  private final GeneratedInput input;
  private final Map<String, SinkCheck> checksBySink = new TreeMap<>();

  /** The last acknowledged sequence number of each key, for each source. */
  private final Map<String, long[]> acknowledgedSequences = new LinkedHashMap<>();

  GeneratedJobHistory(Map<String, SinkModel> sinkModels, GeneratedInput input) {
    this.input = input;
    sinkModels.forEach((name, model) -> checksBySink.put(name, new SinkCheck(name, model)));
  }

  @Override
  public String getJobName() {
    return GeneratedJobSpec.JOB_NAME;
  }

  @Override
  public List<String> listSinks() {
    return List.copyOf(checksBySink.keySet());
  }

  @Override
  public void recordAcknowledgment(String sourceName, String line) {
    Item item = Item.parseLine(line);
    long[] sequences =
        acknowledgedSequences.computeIfAbsent(
            item.key(), unused -> new long[GeneratedJob.SOURCES.size()]);
    int index = GeneratedJob.SOURCES.indexOf(sourceName);
    sequences[index] = Math.max(sequences[index], item.sequence());
  }

  @Override
  public List<String> listOrderKeys(String sinkName, SinkBatch batch) {
    return getCheck(sinkName).model.isOrdered()
        ? batch.decode(Item.OUTPUT.codec()).stream().map(Item::key).toList()
        : List.of();
  }

  @Override
  public SinkRead startRead(String sinkName) {
    SinkCheck check = getCheck(sinkName);
    if (check.model.isExactlyOnce()) {
      return check.records::addBatch;
    }
    Set<Item> readItems = new HashSet<>();
    return new SinkRead() {
      @Override
      public void addBatch(SinkBatch batch) {
        check.records.addBatch(batch);
        readItems.addAll(batch.decode(Item.OUTPUT.codec()));
      }

      @Override
      public Optional<String> findUnreadRecord() {
        return check.records.getRecords().stream()
            .filter(item -> !readItems.contains(item))
            .findFirst()
            .map(Item::toString);
      }
    };
  }

  @Override
  public long getRecordCount(String sinkName) {
    return getCheck(sinkName).records.getRecords().size();
  }

  @Override
  public long getRepeatCount(String sinkName) {
    return getCheck(sinkName).repeatCount;
  }

  @Override
  public long countFlushedRecords(String sinkName) {
    SinkModel model = getCheck(sinkName).model;
    return model.awaitsIdleTimer()
        ? 0
        : model.stepIndexes().size()
            * acknowledgedSequences.values().stream().mapToLong(this::findMinimum).sum();
  }

  @Override
  public Optional<String> findMissingOutput() {
    for (Map.Entry<String, long[]> entry : acknowledgedSequences.entrySet()) {
      long dueSequence = findMinimum(entry.getValue());
      for (SinkCheck check : checksBySink.values()) {
        for (BitSet sequences : check.getSequences(entry.getKey())) {
          if (sequences.nextClearBit(1) <= dueSequence) {
            return Optional.of(
                "%s lacks acknowledged input %s#%d"
                    .formatted(check.name, entry.getKey(), sequences.nextClearBit(1)));
          }
        }
      }
    }
    return Optional.empty();
  }

  private long findMinimum(long[] sequences) {
    return Arrays.stream(sequences).min().orElseThrow();
  }

  private SinkCheck getCheck(String sinkName) {
    return requireNonNull(checksBySink.get(sinkName));
  }

  private final class SinkCheck {
    final String name;
    final SinkModel model;
    final SinkRecords<Item> records;
    long repeatCount;

    /** The sequence numbers that were read, for each key and each of the sink's steps. */
    private final Map<String, List<BitSet>> sequencesByKey = new HashMap<>();

    SinkCheck(String name, SinkModel model) {
      this.name = name;
      this.model = model;
      records = new SinkRecords<>(name, Item.OUTPUT.codec(), this::checkNewItem);
    }

    List<BitSet> getSequences(String key) {
      return sequencesByKey.computeIfAbsent(
          key, unused -> model.stepIndexes().stream().map(step -> new BitSet()).toList());
    }

    private void checkNewItem(Item item) {
      int sequence = (int) item.sequence();
      KeyModel key =
          input
              .findModel(item.key())
              .filter(found -> sequence >= 1 && sequence <= found.getInputCount())
              .orElseThrow(() -> new Violation(name + " has " + item + ", which was never sent"));
      List<Item> expected =
          model.stepIndexes().stream().map(step -> key.getOutput(step, sequence)).toList();
      if (!expected.contains(item)) {
        throw new Violation(name + " has " + item + ", but the model has " + expected);
      }
      for (int index = 0; index < expected.size(); index++) {
        BitSet sequences = getSequences(item.key()).get(index);
        if (expected.get(index).equals(item) && !sequences.get(sequence)) {
          if (model.isOrdered() && sequence != sequences.nextClearBit(1)) {
            throw new Violation(
                name + " has " + item + " before sequence " + sequences.nextClearBit(1));
          }
          sequences.set(sequence);
          return;
        }
      }
      if (model.isExactlyOnce()) {
        throw new Violation(name + " repeats " + item);
      }
      repeatCount++;
    }
  }
}

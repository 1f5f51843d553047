package dev.gtflow.simulation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.simulation.JobHistory.SinkRead;
import dev.gtflow.simulation.jobs.GeneratedInput;
import dev.gtflow.simulation.jobs.GeneratedJob;
import dev.gtflow.simulation.jobs.GeneratedJob.SinkModel;
import dev.gtflow.simulation.jobs.Item;
import dev.gtflow.simulation.jobs.KeyModel;
import dev.gtflow.simulation.jobs.ProgramStates;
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
import java.util.random.RandomGenerator;

/** Compares each record of a {@link GeneratedJob} with its key's model, when it is first read. */
final class GeneratedJobHistory implements JobHistory, StateModel {
  private final GeneratedInput input;
  private final Map<String, SinkCheck> checksBySink = new TreeMap<>();

  /** The last acknowledged sequence number of each key, for each source. */
  private final Map<String, long[]> acknowledgedSequences = new LinkedHashMap<>();

  private final Map<String, GeneratedJob.ProgramStage> programStages;
  private final Map<List<String>, ProgramStates> statesByStageAndKey = new HashMap<>();

  GeneratedJobHistory(GeneratedJob job, GeneratedInput input) {
    programStages = job.getProgramStages();
    this.input = input;
    job.getSinkModels()
        .forEach((name, model) -> checksBySink.put(name, new SinkCheck(name, model)));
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

  @Override
  public Optional<StateModel> findStateModel() {
    return Optional.of(this);
  }

  @Override
  public List<String> listQueriedStages() {
    return List.copyOf(programStages.keySet());
  }

  @Override
  public String drawKey(RandomGenerator random) {
    return input.drawKey(random.nextBoolean() ? "" : "k", random);
  }

  @Override
  public Map<String, Integer> collectFlushedSequences(String stageName) {
    Map<String, Integer> sequences = new HashMap<>();
    if (!requireNonNull(programStages.get(stageName)).awaitsIdleTimer()) {
      acknowledgedSequences.forEach((key, counts) -> sequences.put(key, (int) findMinimum(counts)));
    }
    return sequences;
  }

  @Override
  public int findSequence(String stageName, String key, JsonNode state, int minSequence) {
    ProgramStates states =
        statesByStageAndKey.computeIfAbsent(
            List.of(stageName, key),
            unused ->
                new ProgramStates(requireNonNull(programStages.get(stageName)).inputStepIndex()));
    input.findModel(key).ifPresent(states::addInput);
    return states
        .findSequence(state, minSequence)
        .orElseThrow(
            () ->
                new Violation(
                    "a query of %s in %s returned a state that the model has only before line %d (at %s), or never: %.500s"
                        .formatted(
                            key, stageName, minSequence, states.findSequence(state, 0), state)));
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

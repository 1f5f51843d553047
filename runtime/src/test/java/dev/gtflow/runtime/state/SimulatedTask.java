package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.state.format.StateSection;
import dev.gtflow.runtime.state.memory.StateMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A store with the states {@code S}, its checkpoint log, and its runs in simulated logs. */
final class SimulatedTask<S> {
  final SimulatedRuns runs;
  final List<Bytes> sections = new ArrayList<>();
  KeyedStore store;
  S states;

  private final RunSettings settings;
  private final int groupId;
  private final HashRange range;
  private final Function<KeyedStore, S> stateFactory;
  private int passStartIndex;

  SimulatedTask(long limitBytes, RunSettings settings, Function<KeyedStore, S> stateFactory) {
    this(HashRange.FULL, limitBytes, settings, stateFactory);
  }

  SimulatedTask(
      HashRange range,
      long limitBytes,
      RunSettings settings,
      Function<KeyedStore, S> stateFactory) {
    this(new SimulatedRuns(1), 0, range, limitBytes, settings, stateFactory);
    store.getLog().finishReplay();
  }

  private SimulatedTask(
      SimulatedRuns runs,
      int groupId,
      HashRange range,
      long limitBytes,
      RunSettings settings,
      Function<KeyedStore, S> stateFactory) {
    this.runs = runs;
    this.groupId = groupId;
    this.range = range;
    this.settings = settings;
    this.stateFactory = stateFactory;
    openStore(limitBytes);
  }

  /** Returns an empty task of the next group, whose replay the caller must finish. */
  <T> SimulatedTask<T> createSuccessor(Function<KeyedStore, T> factory) {
    return createSuccessor(range, factory);
  }

  <T> SimulatedTask<T> createSuccessor(HashRange newRange, Function<KeyedStore, T> factory) {
    return new SimulatedTask<>(
        runs, groupId + 1, newRange, store.getNodeMemory().getLimitBytes(), settings, factory);
  }

  /** Passes the log of {@code parent} to this task, whose import the caller must finish. */
  void importSections(SimulatedTask<?> parent) {
    for (Bytes section : parent.sections) {
      store.getLog().importSection(section, hash -> true);
      runs.await(store.getLog().awaitCapacity());
    }
  }

  void selectKey(String key) {
    byte[] encoded = Codecs.STRING.encode(key);
    store.selectKey(encoded, 0, encoded.length);
  }

  /** Writes a section, which starts a flush if the store needs one. */
  void writeCheckpoint() {
    StateLog log = store.getLog();
    if (log.isSnapshotNeeded()) {
      beginPass();
    }
    boolean isInPass = !log.isSnapshotComplete();
    CheckpointSection section = log.writeSection();
    sections.add(Bytes.wrap(Bytes.concatenate(section.parts()).toArray()));
    section.onDurable().run();
    if (isInPass && log.isSnapshotComplete()) {
      sections.subList(0, passStartIndex).clear();
    }
  }

  /** Lets time pass, and commits whenever a task would. */
  void runFor(Duration duration) {
    Duration tick = Duration.ofMillis(100);
    for (long remaining = duration.dividedBy(tick); remaining > 0; remaining--) {
      StateLog log = store.getLog();
      if (log.hasChanges() || log.isSnapshotNeeded() || !log.isSnapshotComplete()) {
        writeCheckpoint();
      }
      runs.runFor(tick);
    }
  }

  /** Stores all changes as a run. */
  void flush() {
    finishPass();
    beginPass();
    finishPass();
  }

  /** Gives the log to a new store, whose replay the caller must finish. */
  void beginRestore(long limitBytes) {
    store.close();
    openStore(limitBytes);
    for (Bytes section : sections) {
      store.getLog().restoreSection(section);
      runs.await(store.getLog().awaitCapacity());
    }
  }

  void restore(long limitBytes) {
    beginRestore(limitBytes);
    runs.await(store.getLog().finishReplayInSteps());
  }

  StateSection.Root getLastRoot() {
    return sections.stream()
        .flatMap(section -> StateSection.decode(section).orElseThrow().root().stream())
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  void beginPass() {
    passStartIndex = sections.size();
    store.getLog().beginSnapshot();
  }

  private void finishPass() {
    while (!store.getLog().isSnapshotComplete()) {
      runFor(Duration.ofMillis(100));
    }
  }

  private void openStore(long limitBytes) {
    store = runs.createStore(new StateMemory(limitBytes), settings, groupId, range);
    states = stateFactory.apply(store);
    store.open();
  }
}

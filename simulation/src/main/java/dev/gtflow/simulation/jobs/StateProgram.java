package dev.gtflow.simulation.jobs;

import dev.gtflow.simulation.jobs.KeyStates.Cell;
import dev.gtflow.simulation.jobs.KeyStates.Field;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A few random operations on a key's states, and a digest of what they read. The runtime and the
 * reference model run the same program, so any difference between their states changes a digest.
 */
final class StateProgram {
  /** Beyond every clock error and event time of the simulation. */
  private static final long DISTANT_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private static final int MAX_OPERATION_COUNT = 4;
  private static final int MAX_BULK_COUNT = 1000;
  private static final int MAX_TEXT_LENGTH = 8000;
  private static final int POSITION_RANGE = 300;

  /** Its entry has the last key of a window, which lies above all drawn keys. */
  private static final long WINDOW_END_KEY = 2048;

  private static final List<String> IDS = List.of("", "a", "a\0", "b".repeat(300));

  /** Writes read nothing, so that a store's blind writes meet state that is not in memory. */
  private static final List<Consumer<StateProgram>> WRITES =
      List.of(
          program -> program.states.row().add(program.drawField(), program.random.nextInt()),
          program -> program.states.row().set(program.drawField(), program.random.nextInt(3)),
          program -> program.states.number().set(program.random.nextLong()),
          program -> program.states.value().set(program.drawCell(MAX_TEXT_LENGTH)),
          program -> program.states.map().put(program.drawMapKey(), program.drawCell(2000)),
          program -> program.states.list().add(program.drawCell(2000)),
          program -> program.states.timer().set(DISTANT_MILLIS + program.random.nextInt(1000)),
          program -> program.repeat(program::putEntry),
          StateProgram::slideMapWindow,
          program -> program.repeat(() -> program.states.map().remove(program.drawMapKey())),
          program -> program.repeat(() -> program.states.list().add(program.drawCell(40))),
          program -> program.repeat(program::removeElement),
          program -> program.putOrderedEntry(2000),
          program -> program.repeat(() -> program.putOrderedEntry(40)),
          program -> program.repeat(() -> program.putOrderedEntry(40)),
          program -> program.repeat(program::removeOrderedEntry),
          StateProgram::removeShortRange,
          program -> program.states.orderedMap().removeBefore(program.time - POSITION_RANGE));

  private static final List<Consumer<StateProgram>> DELETIONS =
      List.of(
          program -> program.states.row().clear(),
          program -> program.states.number().clear(),
          program -> program.states.value().clear(),
          program -> program.states.map().clear(),
          program -> program.states.orderedMap().clear(),
          program -> program.states.orderedMap().removeBefore(program.drawPosition()),
          program ->
              program
                  .states
                  .orderedMap()
                  .removeRange(program.drawPosition(), program.drawPosition()),
          program -> program.states.list().clear(),
          program -> program.states.timer().cancel());

  /** Together, these read all of a key's state. */
  private static final List<Consumer<StateProgram>> READS =
      List.of(
          program -> program.mixNumber(program.states.row().get(Field.FIRST)),
          program -> program.mixNumber(program.states.row().get(Field.SECOND)),
          program -> program.mixNumber(program.states.number().getOrDefault(-1L)),
          program -> program.mixCell(program.states.value().get()),
          program -> program.mixNumber(program.states.map().isEmpty() ? 1 : 0),
          program -> program.repeat(program::readEntry),
          StateProgram::readAllEntries,
          program -> program.mixNumber(program.states.orderedMap().isEmpty() ? 1 : 0),
          program -> program.repeat(program::readOrderedEntry),
          program -> program.readFirstEntry(Long.MIN_VALUE),
          program -> program.readFirstEntry(program.drawPosition()),
          program -> program.readRange(program.drawPosition(), program.drawPosition()),
          program -> program.readRange(Long.MIN_VALUE, Long.MAX_VALUE),
          program -> program.mixNumber(program.states.list().size()),
          program -> program.mixCell(program.states.list().peekFirst()),
          program -> program.states.list().forEach(program::mixCell),
          StateProgram::readTimer);

  private final KeyStates states;
  private final RandomGenerator random;
  private final long time;
  private long digest;

  private StateProgram(KeyStates states, long seed, long time) {
    this.states = states;
    this.time = time;
    random = new SplittableRandom(seed);
    digest = seed;
  }

  /**
   * Runs the operations that {@code seed} selects. With {@code isAudit}, reads everything.
   *
   * @param time rises for each key; most positions in the ordered map are near it
   */
  static long runProgram(KeyStates states, long seed, long time, boolean isAudit) {
    StateProgram program = new StateProgram(states, seed, time);
    if (isAudit) {
      READS.forEach(program::runOperation);
    } else {
      for (int count = program.random.nextInt(MAX_OPERATION_COUNT); count >= 0; count--) {
        program.runRandomOperation();
      }
    }
    return program.digest;
  }

  /** Runs a few reads that {@code seed} selects, which the runtime may abort at any page. */
  static void runReads(KeyStates states, long seed, long time) {
    StateProgram program = new StateProgram(states, seed, time);
    for (int count = program.random.nextInt(MAX_OPERATION_COUNT); count > 0; count--) {
      program.runOperation(READS.get(program.random.nextInt(READS.size())));
    }
  }

  /** The timer fires only after the last event time, and must then have its stored deadline. */
  static void checkTimer(long timeMillis) {
    if (timeMillis < DISTANT_MILLIS) {
      throw new AssertionError("a timer fired with the deadline " + timeMillis + ", never set");
    }
  }

  /** Deletions are rare, so that the collections of hot keys grow to thousands of entries. */
  private void runRandomOperation() {
    int percentile = random.nextInt(100);
    if (percentile == 0) {
      DELETIONS.forEach(this::runOperation);
    } else {
      List<Consumer<StateProgram>> options =
          percentile < 5 ? DELETIONS : percentile < 30 ? READS : WRITES;
      runOperation(options.get(random.nextInt(options.size())));
    }
  }

  private void runOperation(Consumer<StateProgram> operation) {
    operation.accept(this);
  }

  private void repeat(Runnable action) {
    for (int count = random.nextInt(random.nextInt(40) == 0 ? MAX_BULK_COUNT : 3);
        count >= 0;
        count--) {
      action.run();
    }
  }

  private void putEntry() {
    states.map().put(drawMapKey(), drawCell(40));
  }

  /** Most puts of a map then ascend, and so do most removals. */
  private void slideMapWindow() {
    Cell end = states.map().get(WINDOW_END_KEY);
    long mapKey = end == null ? WINDOW_END_KEY + POSITION_RANGE : end.digest();
    for (int count = random.nextInt(200); count > 0; count--) {
      states.map().put(++mapKey, new Cell(count, ""));
      states.map().remove(mapKey - POSITION_RANGE);
    }
    states.map().put(WINDOW_END_KEY, new Cell(mapKey, ""));
  }

  private void readEntry() {
    mixCell(states.map().get(drawMapKey()));
  }

  /** The order of a map's entries is unspecified, so their hashes are added. */
  private void readAllEntries() {
    states.map().forEach((mapKey, cell) -> digest += (2 * mapKey + 1) * cell.computeHash());
  }

  private void putOrderedEntry(int maxTextLength) {
    states.orderedMap().put(drawPosition(), drawId(), drawCell(maxTextLength));
  }

  private void removeOrderedEntry() {
    states.orderedMap().remove(drawPosition(), drawId());
  }

  private void removeShortRange() {
    long firstPosition = time + random.nextInt(-POSITION_RANGE, 5);
    states.orderedMap().removeRange(firstPosition, firstPosition + random.nextInt(-1, 8));
  }

  private void readOrderedEntry() {
    mixCell(states.orderedMap().get(drawPosition(), drawId()));
  }

  /** Any entry of the first position may be returned, but it must be one of the map. */
  private void readFirstEntry(long firstPosition) {
    var entry = states.orderedMap().findFirst(firstPosition);
    if (entry != null) {
      mixNumber(entry.position());
      mixNumber(
          entry.value().equals(states.orderedMap().get(entry.position(), entry.id())) ? 1 : 0);
    }
  }

  /** The order of positions counts, but not that of one position's entries. */
  private void readRange(long firstPosition, long lastPosition) {
    long[] position = {firstPosition};
    states
        .orderedMap()
        .forEachInRange(
            firstPosition,
            lastPosition,
            entry -> {
              if (entry.position() != position[0]) {
                position[0] = entry.position();
                mixNumber(entry.position());
              }
              digest += (2L * entry.id().hashCode() + 1) * entry.value().computeHash();
            });
  }

  private void removeElement() {
    if (!states.list().isEmpty()) {
      states.list().removeFirst();
    }
  }

  private void readTimer() {
    mixNumber(states.timer().isSet() ? states.timer().getTimeMillis() : -1);
  }

  private void mixCell(@Nullable Cell cell) {
    mixNumber(cell == null ? -1 : cell.computeHash());
  }

  private void mixNumber(long value) {
    digest = 31 * digest + value;
  }

  private Field drawField() {
    return random.nextBoolean() ? Field.FIRST : Field.SECOND;
  }

  /** Half of the keys come from a small range, so that operations meet the same entry. */
  private long drawMapKey() {
    return random.nextBoolean() ? random.nextInt(-2, 4) : random.nextInt(-2048, 2048);
  }

  private long drawPosition() {
    if (random.nextInt(200) == 0) {
      return random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return time + random.nextInt(random.nextBoolean() ? -2 : -2 * POSITION_RANGE, 3);
  }

  private String drawId() {
    return IDS.get(random.nextInt(random.nextInt(16) == 0 ? IDS.size() : 3));
  }

  /** Most texts are near the length up to which a value is stored beside its key. */
  private Cell drawCell(int maxTextLength) {
    int length = random.nextInt(random.nextInt(16) == 0 ? maxTextLength : 20);
    return new Cell(random.nextLong(), Character.toString(random.nextInt('a', 'z')).repeat(length));
  }
}

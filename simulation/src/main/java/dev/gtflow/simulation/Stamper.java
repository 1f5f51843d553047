package dev.gtflow.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each line a random stamp. It keeps redundant copies in every kind of state, and throws if a
 * restore or a channel has made them disagree.
 */
final class Stamper implements OneInputOperator<Text> {
  private static final int HISTORY_LENGTH = 6;

  private enum Field {
    RECORD_COUNT,
    LAST_STAMP
  }

  private final RandomGenerator random;
  private final String versionMark;
  private final RowState<Field> row;
  private final ValueState<Long> lastStamp;
  private final ListState<Long> recentStamps;
  private final MapState<Long, Long> stampsBySequence;
  private final Emitter<StampedEvent> output;

  Stamper(KeyedContext<String> context, RandomGenerator random, String versionMark) {
    this.versionMark = versionMark;
    this.random = random;
    row = context.getRowState("row", Field.class);
    lastStamp = context.getValueState("last", Codecs.LONG);
    recentStamps = context.getListState("recent", Codecs.LONG);
    stampsBySequence = context.getMapState("by-sequence", Codecs.LONG, Codecs.LONG);
    output = context.getEmitter(StampedEvent.OUTPUT);
  }

  static String[] splitLine(Text line) {
    return line.toString().split(",", -1);
  }

  /** Returns the line count in a queried {@code state}, whose copies must all agree. */
  static int getQueriedSequence(JsonNode state) {
    int sequence = state.get("row").path(Field.RECORD_COUNT.name()).asInt();
    int count = Math.min(sequence, HISTORY_LENGTH);
    JsonNode recent = state.get("recent");
    boolean isConsistent =
        recent.size() == count
            && state.get("by-sequence").size() == count
            && state.get("row").path(Field.LAST_STAMP.name()).asLong() == state.get("last").asLong()
            && recent.path(count - 1).asLong() == state.get("last").asLong();
    for (JsonNode entry : state.get("by-sequence")) {
      isConsistent &= entry.get(1).equals(recent.get(entry.get(0).asInt() - sequence + count - 1));
    }
    if (!isConsistent) {
      throw new Violation("a query returned parts of several versions: " + state);
    }
    return sequence;
  }

  @Override
  public void process(Text line) {
    String[] fields = splitLine(line);
    long sequence = Long.parseLong(fields[1]);
    long previousStamp = row.get(Field.LAST_STAMP);
    requireEqual("sequence", sequence, row.add(Field.RECORD_COUNT, 1));
    requireEqual("value state", lastStamp.getOrDefault(0L), previousStamp);
    requireEqual("list size", recentStamps.size(), Math.min(sequence - 1, HISTORY_LENGTH));
    if (sequence > HISTORY_LENGTH) {
      requireEqual(
          "map state", stampsBySequence.get(sequence - HISTORY_LENGTH), recentStamps.peekFirst());
      requireEqual("removed map entry", stampsBySequence.get(sequence - HISTORY_LENGTH - 1), null);
      stampsBySequence.remove(sequence - HISTORY_LENGTH);
      recentStamps.removeFirst();
    }
    long stamp = random.nextInt();
    row.set(Field.LAST_STAMP, stamp);
    lastStamp.set(stamp);
    recentStamps.add(stamp);
    stampsBySequence.put(sequence, stamp);
    output.emit(
        new StampedEvent(fields[0], sequence, stamp, previousStamp, versionMark + fields[2], 0));
  }

  private static void requireEqual(String name, @Nullable Long actual, @Nullable Long expected) {
    if (!Objects.equals(actual, expected)) {
      throw new IllegalStateException(name + " is " + actual + ", expected " + expected);
    }
  }
}

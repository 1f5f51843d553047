package dev.gtflow.simulation.jobs;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.library.StateExpiry;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Returns the sum of an expiring value and of an expiring map's keys, and then changes them. */
final class ExpiryProgram {
  private static final Duration TIME_TO_LIVE = Duration.ofHours(5);
  private static final long VALUE_KEY = 1 << 20;

  /** Computes the same results from the times of one key's writes. */
  static final class Model {
    private final Map<Long, Long> writeTimes = new HashMap<>();

    long applyValue(long value, long timeMillis) {
      writeTimes.values().removeIf(millis -> millis + TIME_TO_LIVE.toMillis() <= timeMillis);
      long sum = writeTimes.keySet().stream().mapToLong(Long::longValue).sum();
      selectWrittenKeys(value).forEach(mapKey -> writeTimes.put(mapKey, timeMillis));
      writeTimes.remove(selectRemovedKey(value));
      if (setsValue(value)) {
        writeTimes.put(VALUE_KEY, timeMillis);
      }
      return sum;
    }
  }

  private final ValueState<Long> single;
  private final MapState<Long, Long> map;

  ExpiryProgram(KeyedContext<?> context) {
    StateExpiry expiry = new StateExpiry(TIME_TO_LIVE);
    single = expiry.getValueState(context, "expiring-value", Codecs.LONG);
    map = expiry.getMapState(context, "expiring-map", Codecs.LONG, Codecs.LONG);
  }

  long applyValue(long value) {
    long[] sum = {single.getOrDefault(0L)};
    map.forEach((mapKey, unused) -> sum[0] += mapKey);
    selectWrittenKeys(value).forEach(mapKey -> map.put(mapKey, value));
    map.remove(selectRemovedKey(value));
    if (setsValue(value)) {
      single.set(VALUE_KEY);
    }
    return sum[0];
  }

  /** A few values write enough entries to make the map a large one. */
  private static LongStream selectWrittenKeys(long value) {
    long firstKey = Math.floorMod(value, 50);
    return LongStream.range(firstKey, firstKey + (value % 16 == 0 ? 40 : 1));
  }

  private static long selectRemovedKey(long value) {
    return Math.floorMod(value / 7, 50);
  }

  private static boolean setsValue(long value) {
    return value % 3 == 0;
  }
}

package dev.gtflow.runtime.run.read;

import dev.gtflow.runtime.run.format.PageDecoder;
import dev.gtflow.runtime.run.format.Position;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The expiry time of each column. An entry whose expiry is not above it is deleted. */
public final class ExpiryTimes {
  private long[] times = new long[0];

  public ExpiryTimes(Map<Integer, Long> timesByColumn) {
    timesByColumn.forEach(this::advanceTime);
  }

  /** Ignores a time that is below the present one. */
  public void advanceTime(int column, long time) {
    int count = times.length;
    if (Objects.checkIndex(column, Position.MAX_COLUMN + 1) >= count) {
      times = Arrays.copyOf(times, column + 1);
      Arrays.fill(times, count, times.length, Long.MIN_VALUE);
    }
    times[column] = Math.max(times[column], time);
  }

  public long getTime(int column) {
    return column < times.length ? times[column] : Long.MIN_VALUE;
  }

  /** Returns whether the present record of {@code put} has expired. */
  public boolean isExpired(PageDecoder put) {
    return put.getExpiry() <= getTime(put.getPosition().getColumn());
  }

  public Map<Integer, Long> toMap() {
    Map<Integer, Long> timesByColumn = new TreeMap<>();
    for (int column = 0; column < times.length; column++) {
      if (times[column] != Long.MIN_VALUE) {
        timesByColumn.put(column, times[column]);
      }
    }
    return timesByColumn;
  }
}

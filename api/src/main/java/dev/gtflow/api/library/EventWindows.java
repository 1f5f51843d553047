package dev.gtflow.api.library;

import dev.gtflow.api.internal.window.WindowSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Divides event time into windows whose bounds do not depend on the records. Immutable. */
public final class EventWindows {
  private static final int MAX_WINDOWS_PER_RECORD = 10_000;

  /** Returns the start of the last window that contains a time. */
  private final LongUnaryOperator startFunction;

  private final LongUnaryOperator endFunction;
  private final LongUnaryOperator nextStartFunction;
  private final WindowSpec spec;

  private EventWindows(
      WindowSpec spec,
      LongUnaryOperator startFunction,
      LongUnaryOperator endFunction,
      LongUnaryOperator nextStartFunction) {
    this.spec = spec;
    this.startFunction = startFunction;
    this.endFunction = endFunction;
    this.nextStartFunction = nextStartFunction;
  }

  /** Returns consecutive windows of {@code size}, aligned to the Unix epoch. */
  public static EventWindows ofTumbling(Duration size) {
    return ofHopping(size, size);
  }

  /** Returns windows of {@code size}, of which one starts every {@code hop}. */
  public static EventWindows ofHopping(Duration size, Duration hop) {
    long sizeMillis = Windows.toPositiveMillis(size);
    long hopMillis = Windows.toPositiveMillis(hop);
    if (hopMillis > sizeMillis || sizeMillis / hopMillis > MAX_WINDOWS_PER_RECORD) {
      throw new IllegalArgumentException(
          "size %s must be from 1 to %d times hop %s".formatted(size, MAX_WINDOWS_PER_RECORD, hop));
    }
    return new EventWindows(
        WindowSpec.ofFixed(sizeMillis, hopMillis),
        time -> time - Math.floorMod(time, hopMillis),
        start -> Math.addExact(start, sizeMillis),
        start -> start + hopMillis);
  }

  /** Returns the calendar days of {@code zone}, whose length changes with daylight saving time. */
  public static EventWindows ofDays(ZoneId zone) {
    return ofCalendar(zone, ChronoUnit.DAYS, date -> date);
  }

  /** Returns the calendar months of {@code zone}. */
  public static EventWindows ofMonths(ZoneId zone) {
    return ofCalendar(zone, ChronoUnit.MONTHS, date -> date.withDayOfMonth(1));
  }

  /** Returns the last window start that is not after {@code timeMillis}. */
  public long getStartMillis(long timeMillis) {
    return startFunction.applyAsLong(timeMillis);
  }

  /** Returns the exclusive end of the window that starts at {@code startMillis}. */
  public long getEndMillis(long startMillis) {
    return endFunction.applyAsLong(startMillis);
  }

  /** Returns the start of the window after the one that starts at {@code startMillis}. */
  public long getNextStartMillis(long startMillis) {
    return nextStartFunction.applyAsLong(startMillis);
  }

  /**
   * Returns the definition that an upgrade compares.
   *
   * @hidden Its type is internal.
   */
  @SuppressWarnings("InvalidBlockTag") // Javadoc allows @hidden on methods.
  public WindowSpec toSpec() {
    return spec;
  }

  @Override
  public String toString() {
    return spec.toString();
  }

  private static EventWindows ofCalendar(
      ZoneId zone, ChronoUnit unit, UnaryOperator<LocalDate> toFirstDay) {
    LongFunction<LocalDate> toDate =
        time -> toFirstDay.apply(LocalDate.ofInstant(Instant.ofEpochMilli(time), zone));
    ToLongFunction<LocalDate> toMillis = date -> date.atStartOfDay(zone).toInstant().toEpochMilli();
    LongUnaryOperator toEnd = time -> toMillis.applyAsLong(toDate.apply(time).plus(1, unit));
    return new EventWindows(
        WindowSpec.ofCalendar(
            unit == ChronoUnit.DAYS ? WindowSpec.Kind.DAYS : WindowSpec.Kind.MONTHS, zone),
        time -> {
          // A clock that is set back across midnight returns to a date whose window has ended.
          long end = toEnd.applyAsLong(time);
          return end <= time ? end : toMillis.applyAsLong(toDate.apply(time));
        },
        toEnd,
        toEnd);
  }
}

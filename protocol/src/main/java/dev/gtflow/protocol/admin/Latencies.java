package dev.gtflow.protocol.admin;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The range and text form of a job's latency target, such as {@code 20ms}. */
public final class Latencies {
  /** The value of a job without a target, whose intervals favor efficiency. */
  public static final long NONE = 0;

  private static final long MAX_MILLIS = 60_000;
  private static final Pattern TEXT =
      Pattern.compile("([1-9][0-9]{0,4})(ms|s)", Pattern.CASE_INSENSITIVE);

  private Latencies() {}

  /** Throws {@link IllegalArgumentException} unless {@code text} is a valid target or "none". */
  public static long parseMillis(String text) {
    if (text.equalsIgnoreCase("none")) {
      return NONE;
    }
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "\"" + text + "\" is not a latency such as 5ms, 200ms, 1s or none");
    }
    long millis = Long.parseLong(matcher.group(1)) * (matcher.group(2).length() == 1 ? 1000 : 1);
    checkMillis(millis);
    return millis;
  }

  public static void checkMillis(long latencyMillis) {
    if (latencyMillis < NONE || latencyMillis > MAX_MILLIS) {
      throw new IllegalArgumentException(
          "a latency target must be from 1 to " + MAX_MILLIS + " ms, got " + latencyMillis + " ms");
    }
  }
}

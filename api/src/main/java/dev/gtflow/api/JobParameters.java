package dev.gtflow.api;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The {@code --param KEY=VALUE} settings of a job. One that the job never reads is an error. */
public final class JobParameters {
  private final Map<String, String> values;
  private final Set<String> requestedNames = new TreeSet<>();

  JobParameters(Map<String, String> values) {
    this.values = new TreeMap<>(values);
  }

  public String getString(String name, String defaultValue) {
    requestedNames.add(name);
    return values.getOrDefault(name, defaultValue);
  }

  public long getLong(String name, long defaultValue) {
    String value = getString(name, Long.toString(defaultValue));
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(describeMismatch(name, value, "an integer"), e);
    }
  }

  public long getPositiveLong(String name, long defaultValue) {
    long value = getLong(name, defaultValue);
    if (value <= 0) {
      throw new IllegalArgumentException(describeMismatch(name, value, "positive"));
    }
    return value;
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    String value = getString(name, Boolean.toString(defaultValue));
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException(describeMismatch(name, value, "true or false"));
    }
    return Boolean.parseBoolean(value);
  }

  Set<String> getNames() {
    return values.keySet();
  }

  void checkAllRequested() {
    for (String name : values.keySet()) {
      if (!requestedNames.contains(name)) {
        throw new IllegalArgumentException(
            "the job has no parameter \"%s\"; its parameters are %s"
                .formatted(name, requestedNames));
      }
    }
  }

  private static String describeMismatch(String name, Object value, String expected) {
    return "parameter \"%s\" is \"%s\", but must be %s".formatted(name, value, expected);
  }
}

package dev.gtflow.bench.workload;

import java.util.Locale;

/** A source of the fleet job. */
public enum Source {
  TELEMETRY,
  PLANS;

  /** Returns the source's name in the job. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

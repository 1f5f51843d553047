package dev.gtflow.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings that an upgrade changes.
 *
 * @param isReset whether the job's other parameters and retentions are dropped instead of kept
 */
public record UpgradeOptions(
    Map<String, String> parameters, Map<String, Long> retentionMillis, boolean isReset) {
  public static final UpgradeOptions DEFAULT = new UpgradeOptions(Map.of(), Map.of(), false);

  public UpgradeOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }
}

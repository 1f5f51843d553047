package dev.gtflow.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings that an upgrade changes.
 *
 * @param isReset whether the job's other parameters and retentions are dropped instead of kept
 * @param allowsDataLoss whether the retention of a sink that has records may become shorter
 * @param allowsMixedVersions whether the new code may get the records of a channel that cannot
 *     drain
 * @param isDryRun whether the upgrade is only checked
 */
public record UpgradeOptions(
    Map<String, String> parameters,
    Map<String, Long> retentionMillis,
    boolean isReset,
    boolean allowsDataLoss,
    boolean allowsMixedVersions,
    boolean isDryRun) {
  public static final UpgradeOptions DEFAULT = new UpgradeOptions(Map.of(), Map.of(), false);

  public UpgradeOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }

  public UpgradeOptions(
      Map<String, String> parameters, Map<String, Long> retentionMillis, boolean isReset) {
    this(parameters, retentionMillis, isReset, false, false, false);
  }

  public UpgradeOptions withDataLoss() {
    return new UpgradeOptions(
        parameters, retentionMillis, isReset, true, allowsMixedVersions, isDryRun);
  }

  public UpgradeOptions withMixedVersions() {
    return new UpgradeOptions(parameters, retentionMillis, isReset, allowsDataLoss, true, isDryRun);
  }
}

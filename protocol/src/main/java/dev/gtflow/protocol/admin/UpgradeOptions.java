package dev.gtflow.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The settings that an upgrade changes.
 *
 * @param isReset whether the job's other parameters, retentions and latency target are dropped
 *     instead of kept
 * @param allowsDataLoss whether state, fields, sinks or old sink records may be deleted
 * @param allowsMixedVersions whether the new code may get the records of a channel that cannot
 *     drain
 * @param keyStatement what the user knows about the keys and windows of the new code
 * @param isDryRun whether the upgrade is only checked
 * @param renames new names by STAGE, STAGE/STATE, Record.field or Enum.CONSTANT
 * @param defaults the values of added fields, by Record.field
 * @param latencyMillis the new latency target, which may be {@link Latencies#NONE}
 */
public record UpgradeOptions(
    Map<String, String> parameters,
    Map<String, Long> retentionMillis,
    boolean isReset,
    boolean allowsDataLoss,
    boolean allowsMixedVersions,
    KeyStatement keyStatement,
    boolean isDryRun,
    Map<String, String> renames,
    Map<String, String> defaults,
    Optional<Long> latencyMillis) {
  public static final UpgradeOptions DEFAULT = new UpgradeOptions(Map.of(), Map.of(), false);

  /** Replaces what the upgrade cannot decide from samples. */
  public enum KeyStatement {
    NONE,
    /** No key that has state changes. A sample that shows otherwise still refuses the upgrade. */
    KEYS_UNCHANGED,
    /** Records may get other keys or windows than those of their stored state. */
    REGROUPING_ALLOWED
  }

  public UpgradeOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }

  public UpgradeOptions(
      Map<String, String> parameters, Map<String, Long> retentionMillis, boolean isReset) {
    this(parameters, retentionMillis, isReset, false, false, false, Map.of(), Map.of());
  }

  public UpgradeOptions(
      Map<String, String> parameters,
      Map<String, Long> retentionMillis,
      boolean isReset,
      boolean allowsDataLoss,
      boolean allowsMixedVersions,
      boolean isDryRun,
      Map<String, String> renames,
      Map<String, String> defaults) {
    this(
        parameters,
        retentionMillis,
        isReset,
        allowsDataLoss,
        allowsMixedVersions,
        KeyStatement.NONE,
        isDryRun,
        renames,
        defaults,
        Optional.empty());
  }

  public UpgradeOptions withLatencyMillis(long newLatencyMillis) {
    return new UpgradeOptions(
        parameters,
        retentionMillis,
        isReset,
        allowsDataLoss,
        allowsMixedVersions,
        keyStatement,
        isDryRun,
        renames,
        defaults,
        Optional.of(newLatencyMillis));
  }

  public UpgradeOptions withDataLoss() {
    return withConsent(true, allowsMixedVersions, keyStatement);
  }

  public UpgradeOptions withMixedVersions() {
    return withConsent(allowsDataLoss, true, keyStatement);
  }

  /** See {@link KeyStatement#REGROUPING_ALLOWED}. */
  public UpgradeOptions withRegrouping() {
    return withConsent(allowsDataLoss, allowsMixedVersions, KeyStatement.REGROUPING_ALLOWED);
  }

  /** See {@link KeyStatement#KEYS_UNCHANGED}. */
  public UpgradeOptions withUnchangedKeys() {
    return withConsent(allowsDataLoss, allowsMixedVersions, KeyStatement.KEYS_UNCHANGED);
  }

  public boolean allowsRegrouping() {
    return keyStatement == KeyStatement.REGROUPING_ALLOWED;
  }

  public boolean areKeysUnchanged() {
    return keyStatement == KeyStatement.KEYS_UNCHANGED;
  }

  public UpgradeOptions withRules(Map<String, String> newRenames, Map<String, String> newDefaults) {
    return new UpgradeOptions(
        parameters,
        retentionMillis,
        isReset,
        allowsDataLoss,
        allowsMixedVersions,
        keyStatement,
        isDryRun,
        newRenames,
        newDefaults,
        latencyMillis);
  }

  private UpgradeOptions withConsent(
      boolean toDataLoss, boolean toMixedVersions, KeyStatement statement) {
    return new UpgradeOptions(
        parameters,
        retentionMillis,
        isReset,
        toDataLoss,
        toMixedVersions,
        statement,
        isDryRun,
        renames,
        defaults,
        latencyMillis);
  }
}

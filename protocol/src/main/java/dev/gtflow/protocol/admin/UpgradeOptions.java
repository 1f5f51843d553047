package dev.gtflow.protocol.admin;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The settings that an upgrade changes.
 *
 * @param isReset whether the job's other parameters and retentions are dropped instead of kept
 * @param allowsDataLoss whether state, fields, sinks or old sink records may be deleted
 * @param allowsMixedVersions whether the new code may get the records of a channel that cannot
 *     drain
 * @param isDryRun whether the upgrade is only checked
 * @param renames new names by STAGE, STAGE/STATE, Record.field or Enum.CONSTANT
 * @param defaults the values of added fields, by Record.field
 */
public record UpgradeOptions(
    Map<String, String> parameters,
    Map<String, Long> retentionMillis,
    boolean isReset,
    boolean allowsDataLoss,
    boolean allowsMixedVersions,
    boolean isDryRun,
    Map<String, String> renames,
    Map<String, String> defaults) {
  public static final UpgradeOptions DEFAULT = new UpgradeOptions(Map.of(), Map.of(), false);

  /** A client's message cannot get a new component, so this option travels as a parameter. */
  private static final String REGROUPING_PARAMETER = "gtflow.allow-regrouping";

  public UpgradeOptions {
    parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    retentionMillis = Collections.unmodifiableMap(new TreeMap<>(retentionMillis));
  }

  public UpgradeOptions(
      Map<String, String> parameters, Map<String, Long> retentionMillis, boolean isReset) {
    this(parameters, retentionMillis, isReset, false, false, false, Map.of(), Map.of());
  }

  public UpgradeOptions withDataLoss() {
    return new UpgradeOptions(
        parameters,
        retentionMillis,
        isReset,
        true,
        allowsMixedVersions,
        isDryRun,
        renames,
        defaults);
  }

  public UpgradeOptions withMixedVersions() {
    return new UpgradeOptions(
        parameters, retentionMillis, isReset, allowsDataLoss, true, isDryRun, renames, defaults);
  }

  /** Allows code that gives records other keys or windows than those of their stored state. */
  public UpgradeOptions withRegrouping() {
    Map<String, String> extended = new TreeMap<>(parameters);
    extended.put(REGROUPING_PARAMETER, "true");
    return withParameters(extended);
  }

  /**
   * Returns the options to repeat with, if {@code refusal} is that of a release which allows every
   * regrouping.
   */
  public Optional<UpgradeOptions> findFallback(String refusal) {
    return allowsRegrouping() && refusal.contains("no parameter \"" + REGROUPING_PARAMETER + "\"")
        ? Optional.of(withParameters(selectJobParameters()))
        : Optional.empty();
  }

  private UpgradeOptions withParameters(Map<String, String> newParameters) {
    return new UpgradeOptions(
        newParameters,
        retentionMillis,
        isReset,
        allowsDataLoss,
        allowsMixedVersions,
        isDryRun,
        renames,
        defaults);
  }

  public boolean allowsRegrouping() {
    return Boolean.parseBoolean(parameters.get(REGROUPING_PARAMETER));
  }

  /** Returns the parameters that the upgraded job keeps. */
  public Map<String, String> selectJobParameters() {
    Map<String, String> selected = new TreeMap<>(parameters);
    selected.remove(REGROUPING_PARAMETER);
    return selected;
  }

  public UpgradeOptions withRules(Map<String, String> newRenames, Map<String, String> newDefaults) {
    return new UpgradeOptions(
        parameters,
        retentionMillis,
        isReset,
        allowsDataLoss,
        allowsMixedVersions,
        isDryRun,
        newRenames,
        newDefaults);
  }
}

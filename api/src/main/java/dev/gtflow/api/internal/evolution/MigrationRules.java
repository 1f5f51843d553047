package dev.gtflow.api.internal.evolution;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an upgrade declares about changes that names alone cannot show.
 *
 * @param renames new names by {@code STAGE}, {@code STAGE/STATE}, {@code Record.field} or {@code
 *     Enum.CONSTANT}
 * @param defaults the text of an added field's value, by {@code Record.field}
 */
public record MigrationRules(Map<String, String> renames, Map<String, String> defaults) {
  public static final MigrationRules NONE = new MigrationRules(Map.of(), Map.of());

  public MigrationRules {
    renames = Collections.unmodifiableMap(new TreeMap<>(renames));
    defaults = Collections.unmodifiableMap(new TreeMap<>(defaults));
  }

  public String mapStageName(String oldName) {
    return renames.getOrDefault(oldName, oldName);
  }

  public String mapStateName(String oldStageName, String oldName) {
    return renames.getOrDefault(oldStageName + "/" + oldName, oldName);
  }
}

package dev.gtflow.runtime.state.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The numbers by which runs name columns. They never change and are never reused, whereas an
 * upgrade may reorder a store's columns. Number 0 is the head.
 */
public final class ColumnIds {
  public static final int HEAD = 0;

  private static final String REMOVED_PREFIX = "#removed-";

  private final List<String> names = new ArrayList<>();
  private final Map<String, Integer> idsByName = new HashMap<>();

  public ColumnIds(List<String> storedNames) {
    storedNames.forEach(this::getId);
  }

  public List<String> getNames() {
    return names;
  }

  /** Adds the further names of {@code other}, unless it gives any number another name. */
  public boolean tryAdopt(List<String> other) {
    int commonCount = Math.min(names.size(), other.size());
    boolean isCompatible = names.subList(0, commonCount).equals(other.subList(0, commonCount));
    if (isCompatible) {
      other.forEach(this::getId);
    }
    return isCompatible;
  }

  public String getName(int id) {
    return names.get(id - 1);
  }

  public int getId(String name) {
    return idsByName.computeIfAbsent(
        name,
        added -> {
          names.add(added);
          return names.size();
        });
  }

  /**
   * Renames the columns that an upgrade has removed. Unloaded keys still hold their content, which
   * must not return if a later upgrade adds the same name. The suffix gives the kind, so it stays.
   */
  public static List<String> retireNames(List<String> names, Predicate<String> isRemoved) {
    List<String> result = new ArrayList<>();
    for (String name : names) {
      result.add(!isRetired(name) && isRemoved.test(name) ? retireName(result.size(), name) : name);
    }
    return result;
  }

  /** {@code index} makes the result unique among the names. */
  public static String retireName(int index, String name) {
    return REMOVED_PREFIX + index + "/" + name;
  }

  public static boolean isRetired(String name) {
    return name.startsWith(REMOVED_PREFIX);
  }
}

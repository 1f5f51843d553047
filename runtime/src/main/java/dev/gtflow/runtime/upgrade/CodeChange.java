package dev.gtflow.runtime.upgrade;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What an upgrade changes, as far as that is known without running job code.
 *
 * @param isConfinedTo tests whether the jars differ only in the named classes, and in classes that
 *     the job reaches only through those
 * @param constants the string constants that only one of the jars has
 */
public record CodeChange(
    Map<String, String> oldParameters,
    Map<String, String> newParameters,
    Predicate<Set<String>> isConfinedTo,
    List<String> constants) {
  /** The parameters that the runtime reads, and that therefore change no record. */
  public static final String RUNTIME_PARAMETER_PREFIX = "gtflow.";

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");

  /** Returns the old and the new values of the job's parameters that differ. */
  public static List<String> listChangedValues(
      Map<String, String> oldParameters, Map<String, String> newParameters) {
    return Stream.concat(oldParameters.entrySet().stream(), newParameters.entrySet().stream())
        .filter(entry -> !entry.getKey().startsWith(RUNTIME_PARAMETER_PREFIX))
        .filter(
            entry ->
                !entry.getValue().equals(oldParameters.get(entry.getKey()))
                    || !entry.getValue().equals(newParameters.get(entry.getKey())))
        .map(Map.Entry::getValue)
        .sorted()
        .toList();
  }

  /** Returns whether each changed value is a list of numbers, or of producers with start times. */
  boolean changesOnlyNumbersOr(Set<String> producerNames) {
    return listChangedValues(oldParameters, newParameters).stream()
        .flatMap(value -> Stream.of(value.split(",", -1)))
        .map(item -> item.strip().split(" from ", 2)[0])
        .allMatch(NUMBER.asMatchPredicate().or(producerNames::contains));
  }

  /** Returns the texts that the new code may treat differently, such as an alias of one key. */
  Stream<String> streamChangedTexts() {
    return Stream.concat(
            listChangedValues(oldParameters, newParameters).stream()
                .flatMap(value -> Stream.of(value.split("[,;=]", -1))),
            constants.stream())
        .filter(text -> !text.isEmpty())
        .distinct();
  }
}

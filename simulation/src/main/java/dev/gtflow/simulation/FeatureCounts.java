package dev.gtflow.simulation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** In how many runs of a batch each kind of job, fault, feature and combination occurred. */
final class FeatureCounts {
  private final Map<String, Long> countsByName = new LinkedHashMap<>();

  /** {@code runs} has the names that each run recorded. */
  FeatureCounts(List<Set<String>> runs) {
    Stream.<Enum<?>[]>of(JobKind.values(), Fault.values(), Feature.values())
        .flatMap(Stream::of)
        .forEach(constant -> countRuns(runs, List.of(constant.name())));
    for (Set<Feature> combination : Feature.COMBINATIONS) {
      countRuns(runs, combination.stream().sorted().map(Feature::name).toList());
    }
  }

  List<String> listUnreached() {
    return countsByName.entrySet().stream()
        .filter(entry -> entry.getValue() == 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public String toString() {
    return countsByName.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining(", "));
  }

  private void countRuns(List<Set<String>> runs, List<String> names) {
    countsByName.put(
        String.join("+", names), runs.stream().filter(run -> run.containsAll(names)).count());
  }
}

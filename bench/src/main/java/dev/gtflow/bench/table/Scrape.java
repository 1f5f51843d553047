package dev.gtflow.bench.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The value of each series of one node at {@code timeNanos}. */
record Scrape(long timeNanos, Map<Series, Double> values) {
  private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

  /** A metric's name without its prefix {@code gtflow_}, and its labels. */
  record Series(String name, Map<String, String> labels) {
    String getLabel(String labelName) {
      return labels.getOrDefault(labelName, "");
    }
  }

  static Scrape parseLines(long timeNanos, List<String> lines) {
    Map<Series, Double> values = new HashMap<>();
    for (String line : lines) {
      if (line.startsWith("gtflow_")) {
        values.put(
            new Series(
                line.split("[{ ]", 2)[0].substring("gtflow_".length()),
                LABEL
                    .matcher(line)
                    .results()
                    .collect(
                        Collectors.toMap(
                            label -> label.group(1),
                            label -> label.group(2),
                            (first, second) -> first))),
            Double.valueOf(line.substring(line.lastIndexOf(' ')).replace("Inf", "Infinity")));
      }
    }
    return new Scrape(timeNanos, values);
  }
}

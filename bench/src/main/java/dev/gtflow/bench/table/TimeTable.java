package dev.gtflow.bench.table;

import dev.gtflow.bench.table.Scrape.Series;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** What a cluster's nodes did between two scrapes. */
final class TimeTable {
  private static final int MAX_ROW_COUNT = 14;
  private static final double[] QUANTILES = {0.5, 0.9, 0.99, 1};

  /** One node's increase of each series, and its last values. */
  private record NodeInterval(
      String nodeId, double seconds, Map<Series, Double> increases, Map<Series, Double> values) {
    double getRelayedFrameCount() {
      return increases.getOrDefault(new Series("relayed_frames_total", Map.of()), 0.0);
    }
  }

  /** The value of each node, in the order of {@link #nodes}. */
  private record Row(String name, double[] values) {
    double computeSum() {
      return Arrays.stream(values).sum();
    }
  }

  private final List<NodeInterval> nodes = new ArrayList<>();
  private final int totalNodeCount;
  private final StringBuilder text = new StringBuilder();

  /** Omits a node that missed a scrape, or whose counters fell because it restarted. */
  TimeTable(Map<String, Scrape> before, Map<String, Scrape> after, int totalNodeCount) {
    this.totalNodeCount = totalNodeCount;
    new TreeMap<>(after)
        .forEach(
            (nodeId, last) -> {
              Scrape first = before.get(nodeId);
              if (first != null) {
                addNode(nodeId, first, last);
              }
            });
  }

  private void addNode(String nodeId, Scrape first, Scrape last) {
    Map<Series, Double> increases = new HashMap<>();
    last.values()
        .forEach(
            (series, value) ->
                increases.put(series, value - first.values().getOrDefault(series, 0.0)));
    if (increases.getOrDefault(new Series("network_received_bytes", Map.of()), 0.0) >= 0) {
      double seconds = (double) (last.timeNanos() - first.timeNanos()) / 1e9;
      nodes.add(new NodeInterval(nodeId, seconds, increases, last.values()));
    }
  }

  String renderMarkdown() {
    text.setLength(0);
    appendLine("%d of %d nodes ran throughout and answered.", nodes.size(), totalNodeCount);
    if (nodes.isEmpty()) {
      return text.toString();
    }
    appendLoad();
    appendPhases();
    appendRelays();
    return text.toString();
  }

  /** Appends the same rows for the nodes that relay at least a tenth as much as the busiest. */
  private void appendRelays() {
    double highest = nodes.stream().mapToDouble(NodeInterval::getRelayedFrameCount).max().orElse(0);
    if (highest > 0) {
      TimeTable relays = new TimeTable(Map.of(), Map.of(), totalNodeCount);
      nodes.stream()
          .filter(node -> node.getRelayedFrameCount() >= highest / 10)
          .forEach(relays.nodes::add);
      relays.appendLoad();
      appendLine("%nThe %d relays alone:", relays.nodes.size());
      text.append(relays.text);
    }
  }

  private void appendLoad() {
    appendHeader("Percent of a core");
    appendRates("thread_cpu_seconds_total", series -> "The node process", 100);
    appendRates("thread_cpu_seconds_total", series -> "Thread " + series.getLabel("thread"), 100);
    appendRates("machine_cpu_seconds_total", series -> "Machine: " + series.getLabel("mode"), 100);
    appendHeader("For each second");
    appendRates("network_writes", series -> "Socket writes", 1);
    appendRates("network_reads", series -> "Socket reads", 1);
    appendRates("network_sent_bytes", series -> "Kilobytes sent", 1e-3);
    appendRates("relayed_frames_total", series -> "Frames relayed", 1);
    appendRates("relay_timeouts_total", series -> "Receipt timeouts", 1);
    appendRates("journal_syncs_total", series -> "Journal syncs", 1);
    appendRates("journal_written_bytes_total", series -> "Kilobytes written", 1e-3);
    appendRates("checkpoints_total", series -> "Checkpoints", 1);
    appendRates(
        "frames_total",
        series -> "Frames " + series.getLabel("direction") + ": " + series.getLabel("kind"),
        1);
    Series connections = new Series("network_connections", Map.of());
    appendRow(
        new Row(
            "Connections, at the end",
            nodes.stream()
                .mapToDouble(node -> node.values().getOrDefault(connections, 0.0))
                .toArray()));
  }

  private void appendHeader(String unit) {
    appendLine("%n| %s | Mean node | Median | 90%% | Highest | Which |", unit);
    appendLine("|---|---|---|---|---|---|");
  }

  /** Appends the largest rows into which {@code rowNamer} divides the series of a metric. */
  private void appendRates(String metricName, Function<Series, String> rowNamer, double scale) {
    Map<String, Row> rows = new TreeMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      NodeInterval node = nodes.get(index);
      for (Map.Entry<Series, Double> increase : node.increases().entrySet()) {
        if (increase.getKey().name().equals(metricName)) {
          Row row =
              rows.computeIfAbsent(
                  rowNamer.apply(increase.getKey()),
                  name -> new Row(name, new double[nodes.size()]));
          row.values()[index] += increase.getValue() * scale / node.seconds();
        }
      }
    }
    rows.values().stream()
        .filter(row -> Arrays.stream(row.values()).anyMatch(value -> value >= 0.05))
        .sorted(Comparator.comparingDouble(Row::computeSum).reversed())
        .limit(MAX_ROW_COUNT)
        .forEach(this::appendRow);
  }

  private void appendRow(Row row) {
    double[] sorted = Arrays.stream(row.values()).sorted().toArray();
    double highest = sorted[sorted.length - 1];
    appendLine(
        "| %s | %.1f | %.1f | %.1f | %.1f | %s |",
        row.name(),
        row.computeSum() / sorted.length,
        sorted[sorted.length / 2],
        sorted[sorted.length * 9 / 10],
        highest,
        nodes.get(Arrays.stream(row.values()).boxed().toList().indexOf(highest)).nodeId());
  }

  private void appendPhases() {
    Map<String, Double> microsByPhase = new HashMap<>();
    Map<String, Map<Long, Double>> bucketsByPhase = new TreeMap<>();
    for (NodeInterval node : nodes) {
      node.increases()
          .forEach(
              (series, increase) -> {
                String phase = series.getLabel("operation") + ": " + series.getLabel("phase");
                if (series.name().equals("phase_microseconds_total")) {
                  microsByPhase.merge(phase, increase, Double::sum);
                } else if (series.name().equals("phases_total") && increase > 0) {
                  bucketsByPhase
                      .computeIfAbsent(phase, unused -> new TreeMap<>())
                      .merge(Long.valueOf(series.getLabel("below_ms")), increase, Double::sum);
                }
              });
    }
    appendLine("%n| Phase | Count | Mean, ms | Half below | 90%% | 99%% | All |");
    appendLine("|---|---|---|---|---|---|---|");
    bucketsByPhase.forEach(
        (phase, buckets) -> {
          double count = buckets.values().stream().mapToDouble(Double::doubleValue).sum();
          appendLine(
              "| %s | %.0f | %.1f | %s |",
              phase,
              count,
              microsByPhase.getOrDefault(phase, 0.0) / 1e3 / count,
              String.join(
                  " | ",
                  Arrays.stream(QUANTILES)
                      .mapToObj(quantile -> Long.toString(findBound(buckets, quantile * count)))
                      .toList()));
        });
  }

  /** Returns the bound of the first of the ascending {@code buckets} that reaches {@code rank}. */
  private static long findBound(Map<Long, Double> buckets, double rank) {
    double count = 0;
    for (Map.Entry<Long, Double> bucket : buckets.entrySet()) {
      count += bucket.getValue();
      if (count >= rank) {
        return bucket.getKey();
      }
    }
    throw new IllegalArgumentException("rank " + rank + " exceeds the count " + count);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}

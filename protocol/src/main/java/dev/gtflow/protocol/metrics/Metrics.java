package dev.gtflow.protocol.metrics;

import dev.gtflow.protocol.env.Cancellable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * A process's counters and gauges, kept apart from their export so that a node loads no exporter
 * until it is asked. Thread-safe. Labels are given as alternating names and values.
 */
public final class Metrics {
  public static final String STALE_EPOCH_REJECTIONS = "gtflow_stale_epoch_rejections_total";

  /** The value of one series at one time. */
  public record Sample(
      String name, String help, boolean isCounter, List<String> labels, double value) {}

  private record SeriesId(String name, List<String> labels) {
    SeriesId {
      if (labels.size() % 2 != 0) {
        throw new IllegalArgumentException(
            "labels of " + name + " must be name and value pairs, got " + labels);
      }
    }

    boolean hasLabel(String labelName, String value) {
      for (int index = 0; index < labels.size(); index += 2) {
        if (labels.get(index).equals(labelName) && labels.get(index + 1).equals(value)) {
          return true;
        }
      }
      return false;
    }
  }

  private final Map<String, String> helpByName = new ConcurrentHashMap<>();
  private final Map<SeriesId, Counter> counters = new ConcurrentHashMap<>();
  private final Map<SeriesId, DoubleSupplier> gauges = new ConcurrentHashMap<>();
  private final List<Supplier<List<Sample>>> collectors = new CopyOnWriteArrayList<>();

  /** Returns the counter of this series, creating it on first use. Its name ends in "_total". */
  public Counter counter(String name, String help, String... labels) {
    helpByName.putIfAbsent(name, help);
    return counters.computeIfAbsent(new SeriesId(name, List.of(labels)), id -> new Counter());
  }

  /** Sets the source of a gauge until the result is cancelled. It is read on the main loop. */
  public Cancellable gauge(String name, String help, DoubleSupplier source, String... labels) {
    helpByName.putIfAbsent(name, help);
    SeriesId id = new SeriesId(name, List.of(labels));
    gauges.put(id, source);
    return () -> gauges.remove(id, source);
  }

  /** Returns the high-water mark of this series, creating it on first use. */
  public HighWaterMark getHighWaterMark(String name, String help, String... labels) {
    helpByName.putIfAbsent(name, help);
    return (HighWaterMark)
        gauges.computeIfAbsent(new SeriesId(name, List.of(labels)), id -> new HighWaterMark());
  }

  /** Counts a message from a superseded epoch that {@code component} rejected. */
  public void countStaleEpochRejection(String component) {
    getStaleEpochCounter(component).increment();
  }

  public Counter getStaleEpochCounter(String component) {
    return counter(
        STALE_EPOCH_REJECTIONS,
        "Messages rejected because their epoch was superseded.",
        "component",
        component);
  }

  /**
   * Adds gauges whose labels change, until the result is cancelled. They are read on the main loop.
   */
  public Cancellable addCollector(Supplier<List<Sample>> collector) {
    collectors.add(collector);
    return () -> collectors.remove(collector);
  }

  /** Forgets every series with this label, such as those of a deleted job. */
  public void removeSeries(String labelName, String value) {
    counters.keySet().removeIf(id -> id.hasLabel(labelName, value));
    gauges.keySet().removeIf(id -> id.hasLabel(labelName, value));
  }

  /** Returns every series, ordered by name. Main loop only. */
  public List<Sample> collectSamples() {
    List<Sample> samples = new ArrayList<>();
    counters.forEach((id, counter) -> samples.add(createSample(id, true, (double) counter.get())));
    gauges.forEach((id, source) -> samples.add(createSample(id, false, source.getAsDouble())));
    collectors.forEach(collector -> samples.addAll(collector.get()));
    samples.sort(Comparator.comparing(Sample::name));
    return samples;
  }

  private Sample createSample(SeriesId id, boolean isCounter, double value) {
    return new Sample(
        id.name(), helpByName.getOrDefault(id.name(), ""), isCounter, id.labels(), value);
  }
}

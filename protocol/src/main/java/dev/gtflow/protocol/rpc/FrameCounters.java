package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The frames and bytes of one direction, by the class of their record. Main loop only. */
final class FrameCounters {
  private static final class Totals {
    long frameCount;
    long byteCount;
  }

  private final String direction;
  private final Map<Class<?>, Totals> totalsByType = new LinkedHashMap<>();

  FrameCounters(String direction) {
    this.direction = direction;
  }

  void countFrame(Class<?> type, long byteCount) {
    Totals totals = totalsByType.computeIfAbsent(type, unused -> new Totals());
    totals.frameCount++;
    totals.byteCount += byteCount;
  }

  List<Metrics.Sample> collectSamples() {
    List<Metrics.Sample> samples = new ArrayList<>();
    totalsByType.forEach(
        (type, totals) -> {
          // Simple names are not unique: many requests have a nested record named Response.
          String kind = type.getName().substring(type.getPackageName().length() + 1);
          List<String> labels = List.of("direction", direction, "kind", kind.replace('$', '.'));
          samples.add(
              new Metrics.Sample(
                  "gtflow_frames_total",
                  "Frames to and from other processes.",
                  true,
                  labels,
                  (double) totals.frameCount));
          samples.add(
              new Metrics.Sample(
                  "gtflow_frame_bytes_total",
                  "Bytes of the frames to and from other processes.",
                  true,
                  labels,
                  (double) totals.byteCount));
        });
    return samples;
  }
}

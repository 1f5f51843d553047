package dev.gtflow.server.status;

import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.internal.window.WindowSpec;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.EventTimeProgress.OpenWindow;
import dev.gtflow.runtime.chain.EventTimeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds each stage's slowest producer, and the marks that the windows behind it need. */
final class EventTimeSummarizer {
  private EventTimeSummarizer() {}

  static List<EventTimeProgress> summarizeProgress(JobGraph graph, List<EventTimeStatus> tasks) {
    Map<String, Long> endMillisByStage = new TreeMap<>();
    for (EventTimeStatus task : tasks) {
      task.windowEndMillisByStage()
          .forEach((stage, endMillis) -> endMillisByStage.merge(stage, endMillis, Math::min));
    }
    return EventTimeProgress.selectSlowest(
            tasks.stream().flatMap(task -> task.slowestProducers().stream()))
        .stream()
        .map(progress -> addWindows(graph, progress, endMillisByStage))
        .toList();
  }

  private static EventTimeProgress addWindows(
      JobGraph graph, EventTimeProgress progress, Map<String, Long> endMillisByStage) {
    Map<String, Long> delayMillisByStage = new HashMap<>();
    collectDelays(graph, progress.stage(), 0, delayMillisByStage);
    List<OpenWindow> windows = new ArrayList<>();
    endMillisByStage.forEach(
        (stage, endMillis) -> {
          Long delayMillis = delayMillisByStage.get(stage);
          if (delayMillis != null && endMillis + delayMillis > progress.completeBeforeMillis()) {
            windows.add(new OpenWindow(stage, endMillis, endMillis + delayMillis));
          }
        });
    return new EventTimeProgress(
        progress.stage(), progress.producer(), progress.completeBeforeMillis(), windows);
  }

  /** Records, for each later stage, by how much the joins on its longest path delay marks. */
  private static void collectDelays(
      JobGraph graph, String stageName, long delayMillis, Map<String, Long> delayMillisByStage) {
    for (Channel channel : graph.getChannelsFrom(stageName)) {
      String receiverName = channel.toStage();
      if (channel.type().isComplete()
          && delayMillis > delayMillisByStage.getOrDefault(receiverName, -1L)) {
        delayMillisByStage.put(receiverName, delayMillis);
        long addedMillis =
            graph.getStage(receiverName).windows().map(WindowSpec::getOutputDelayMillis).orElse(0L);
        collectDelays(graph, receiverName, delayMillis + addedMillis, delayMillisByStage);
      }
    }
  }
}

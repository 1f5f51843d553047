package dev.gtflow.server.upstream;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.sink.SinkHolds;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Derives the holds on this node's sinks from the metadata, which names their consumers, and from
 * those consumers' durable cursors. It stores nothing: a consumer that has not answered holds all
 * records. Main loop only.
 */
public final class ConsumerHolds implements SinkHolds {
  /** A source that is removed and added again has another group, and starts anew. */
  private record SourceId(long jobId, String sourceName, OptionalInt groupId) {
    static SourceId of(JobLinks.Consumer consumer) {
      return new SourceId(consumer.job().id(), consumer.sourceName(), consumer.groupId());
    }
  }

  private final NodeServices services;
  private final Map<Long, List<JobLinks.Consumer>> consumersByJobId = new HashMap<>();
  private final Map<SourceId, ConsumerProgress> progressBySource = new HashMap<>();

  /** The partitions of one trim or retention check arrive together, and share an update. */
  private final Map<SourceId, CompletableFuture<Void>> queuedUpdates = new HashMap<>();

  public ConsumerHolds(NodeServices services) {
    this.services = services;
    services.cluster().addListener(this::followMetadata);
  }

  @Override
  public Table getHolds(long jobId, String sinkName) {
    List<JobLinks.Consumer> consumers = listConsumers(jobId, sinkName);
    if (consumers.isEmpty()) {
      return NONE.getHolds(jobId, sinkName);
    }
    JobInfo upstream = services.cluster().findJob(jobId).orElseThrow();
    List<ConsumerProgress> known =
        consumers.stream().map(consumer -> getProgress(SourceId.of(consumer))).toList();
    return task -> {
      Optional<HashRange> range =
          upstream
              .findGroup(task.groupId())
              .map(group -> group.getLayout().collectReadableRanges().get(task.partition()));
      return IntStream.range(0, consumers.size())
          .mapToObj(
              index ->
                  new Hold(
                      consumers.get(index).job().name(),
                      range.map(each -> known.get(index).findNextOffset(task, each)).orElse(0L)))
          .min(Comparator.comparingLong(Hold::offset));
    };
  }

  @Override
  public CompletableFuture<Table> fetchHolds(long jobId, String sinkName) {
    return CompletableFuture.allOf(
            listConsumers(jobId, sinkName).stream()
                .map(this::queueUpdate)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(updated -> getHolds(jobId, sinkName));
  }

  private CompletableFuture<Void> queueUpdate(JobLinks.Consumer consumer) {
    SourceId id = SourceId.of(consumer);
    return queuedUpdates.computeIfAbsent(
        id,
        unused ->
            CompletableFuture.runAsync(() -> queuedUpdates.remove(id), services.getMainLoop())
                .thenCompose(
                    started ->
                        getProgress(id).fetchUpdate(services, consumer, /* isUrgent= */ false))
                .thenAccept(progress -> progressBySource.put(id, progress)));
  }

  private ConsumerProgress getProgress(SourceId id) {
    return progressBySource.getOrDefault(id, ConsumerProgress.UNKNOWN);
  }

  private List<JobLinks.Consumer> listConsumers(long jobId, String sinkName) {
    List<JobLinks.Consumer> consumers =
        consumersByJobId.computeIfAbsent(
            jobId,
            unused ->
                services
                    .cluster()
                    .findJob(jobId)
                    .map(job -> JobLinks.listConsumers(services.cluster(), job.name()))
                    .orElse(List.of()));
    return consumers.isEmpty()
        ? consumers
        : consumers.stream().filter(each -> each.link().sinkName().equals(sinkName)).toList();
  }

  private void followMetadata() {
    consumersByJobId.clear();
    progressBySource
        .keySet()
        .removeIf(
            id ->
                services
                    .cluster()
                    .findJob(id.jobId())
                    .flatMap(
                        job ->
                            JobDefinitions.decodeDefinition(job)
                                .plan()
                                .findChain(id.groupId().orElse(-1)))
                    .isEmpty());
  }
}

package dev.gtflow.server.upstream;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.server.upstream.SinkSourcePlugin.GetSelectorProgress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Refuses new code while the old key selector has divided records that only some of their tasks
 * have passed. Another selector could give such a record to a task that has skipped it, or to a
 * second one. Main loop only.
 */
public final class SelectorGuard {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private SelectorGuard() {}

  /**
   * Checks the keyed sources of {@code newPlan}. Its tasks must have restored, and must not read
   * yet, so that their positions are those at which the new code starts.
   */
  public static CompletableFuture<Void> checkSources(
      NodeServices services, JobInfo job, ExecutionPlan newPlan, BooleanSupplier isActive) {
    return CompletableFuture.allOf(
        newPlan.graph().listLinkedSources().stream()
            .filter(source -> source.key().isPresent())
            .map(
                source -> {
                  List<CompletableFuture<GetSelectorProgress.Response>> calls =
                      job
                          .getGroup(newPlan.getChainOf(source.name()).groupId())
                          .listRoutedTasks(job.id())
                          .stream()
                          .map(task -> callTask(services, task, source, isActive))
                          .toList();
                  return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                      .thenRun(
                          () ->
                              requireAlignment(
                                  source, calls.stream().map(CompletableFuture::join).toList()));
                })
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void requireAlignment(Stage source, List<GetSelectorProgress.Response> responses) {
    List<SourcePositions.Position> positions =
        responses.stream()
            .flatMap(response -> response.positions().stream())
            .map(SourcePosition::decode)
            .toList();
    responses.stream()
        .flatMap(response -> response.selectorEnds().stream())
        .filter(end -> positions.stream().anyMatch(position -> isBefore(position, end)))
        .findFirst()
        .ifPresent(
            end -> {
              throw new RequestException(
                  AdminErrors.JOB_REJECTED,
                  "the tasks of source \"%s\" are at different offsets in partition %d of %s, whose records have no stored key hashes, so another key selector would lose or repeat some.\nStop job \"%s\", flush this job, and repeat the upgrade. If a task is suspended and the selector is unchanged, pass --allow-mixed-versions --allow-data-loss."
                      .formatted(
                          source.name(),
                          end.partition(),
                          source.getLink(),
                          source.getLink().jobName()));
            });
  }

  private static boolean isBefore(SourcePositions.Position position, SelectorEnd end) {
    return position.range().overlaps(end.range())
        && position
                .cursor()
                .map(
                    cursor ->
                        cursor.findNextOffset(
                            new TaskId(cursor.jobId(), end.groupId(), end.partition()),
                            end.range()))
                .orElse(0L)
            < end.offset();
  }

  private static CompletableFuture<GetSelectorProgress.Response> callTask(
      NodeServices services, TaskId task, Stage source, BooleanSupplier isActive) {
    return OwnerCalls.callOwner(
        services,
        task,
        isActive,
        owner ->
            services
                .messenger()
                .call(
                    owner.address(),
                    new GetSelectorProgress(task, source.name()),
                    GetSelectorProgress.Response.class,
                    CALL_TIMEOUT_NANOS));
  }
}

package dev.gtflow.control.leader;

import dev.gtflow.control.failure.LinkChecker.CheckLinks;
import dev.gtflow.control.failure.LinkChecker.LinksChecked;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.PrepareMove;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Defers the move of a running task until its target has checked its links and copied the state.
 */
final class MovePreparer {
  private static final class Preparation {
    final long epoch;
    final String targetId;
    boolean isFinished;

    Preparation(long epoch, String targetId) {
      this.epoch = epoch;
      this.targetId = targetId;
    }
  }

  private final ControlContext context;
  private final Runnable onFinished;
  private final Map<TaskId, Preparation> preparations = new LinkedHashMap<>();

  MovePreparer(ControlContext context, Runnable onFinished) {
    this.context = context;
    this.onFinished = onFinished;
  }

  boolean isPreparing() {
    return !preparations.isEmpty();
  }

  /** Forgets the preparations whose task has a new epoch, or whose target has become unsuitable. */
  void removeObsolete(Metadata draft, Predicate<NodeInfo> isTarget) {
    preparations
        .entrySet()
        .removeIf(
            entry ->
                !draft.getJobTable().isCurrentEpoch(entry.getKey(), entry.getValue().epoch)
                    || draft
                        .getNodeTable()
                        .findNode(entry.getValue().targetId)
                        .filter(isTarget)
                        .isEmpty());
  }

  /**
   * Returns the moves to commit now: the prepared ones, and those of {@code plannedMoves} that
   * cannot wait. It starts to prepare the others.
   */
  Map<TaskId, String> selectDueMoves(
      Metadata draft, Map<TaskId, String> plannedMoves, Predicate<TaskAssignment> canWait) {
    Map<TaskId, String> dueMoves = new LinkedHashMap<>();
    plannedMoves.forEach(
        (task, targetId) -> {
          TaskAssignment owner = draft.getJobTable().findAssignment(task).orElse(null);
          if (owner == null || !canWait.test(owner)) {
            dueMoves.put(task, targetId);
          } else if (!preparations.containsKey(task)) {
            startPreparation(owner, draft.getNodeTable().findNode(targetId).orElseThrow());
          }
        });
    preparations.forEach(
        (task, preparation) -> {
          if (preparation.isFinished || dueMoves.containsKey(task)) {
            dueMoves.put(task, preparation.targetId);
          }
        });
    return dueMoves;
  }

  private void startPreparation(TaskAssignment owner, NodeInfo target) {
    Preparation preparation = new Preparation(owner.epoch(), target.id());
    preparations.put(owner.task(), preparation);
    Messenger messenger = context.messenger();
    // A broken link isolates one of its ends before the check times out.
    Futures.onCompletion(
        messenger
            .call(
                target.address(),
                new CheckLinks(owner.task()),
                LinksChecked.class,
                PrepareMove.TIMEOUT_NANOS)
            .handle((checked, failure) -> preparation.equals(preparations.get(owner.task())))
            .thenCompose(
                isCurrent ->
                    isCurrent
                        ? messenger.call(
                            target.address(),
                            new PrepareMove(owner.task(), owner.epoch()),
                            PrepareMove.Response.class,
                            PrepareMove.TIMEOUT_NANOS)
                        : CompletableFuture.completedFuture(null)),
        (response, failure) -> {
          preparation.isFinished = true;
          onFinished.run();
        });
  }
}

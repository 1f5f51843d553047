package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps this node's fault in the metadata equal to the result of its last self-check. */
public final class FaultPublisher {
  private final ControlContext context;
  private final Replica replica;
  private final CommandClient client;
  private Supplier<CompletableFuture<Boolean>> selfCheck =
      () -> CompletableFuture.completedFuture(true);
  private String fault = "";
  private boolean isPublishing;

  public FaultPublisher(ControlContext context, CommandClient client) {
    this.context = context;
    replica = context.replica();
    this.client = client;
    replica.addListener(this::publishFault);
  }

  public String getFault() {
    return fault;
  }

  public void setFault(String newFault) {
    fault = newFault;
    publishFault();
  }

  public void setSelfCheck(Supplier<CompletableFuture<Boolean>> check) {
    selfCheck = check;
  }

  /** See {@code FailureReporter.reportTaskFailure}. */
  public void reportTaskFailure(
      TaskId task, long epoch, boolean isNodeFault, Runnable onRecurrence) {
    Futures.onCompletion(
        selfCheck
            .get()
            .thenCompose(
                hasPassed ->
                    client.submitChange(
                        new Change.FailTask(
                            task,
                            epoch,
                            replica.getLocalNodeId(),
                            isNodeFault || !hasPassed,
                            context.environment().getWallClockMillis()))),
        (outcome, refusal) -> {
          if (refusal != null) {
            onRecurrence.run();
          }
        });
  }

  /** See {@code FailureReporter.reportSuspension}. */
  public CompletableFuture<?> reportSuspension(TaskId task, long epoch, String cause) {
    return client.submitChange(new Change.SuspendTask(task, epoch, cause));
  }

  /** See {@code ControlPlane.reportFatalTasks}. */
  public CompletableFuture<Void> reportFatalTasks(
      Set<TaskId> tasks, boolean isCertain, String cause) {
    long nowMillis = context.environment().getWallClockMillis();
    boolean mustSuspend =
        isCertain
            || tasks.stream()
                .anyMatch(
                    task ->
                        replica.getMetadata().getHealthTable().hasRecentFailure(task, nowMillis));
    return CompletableFuture.allOf(
        replica.getLocalAssignments().stream()
            .filter(owner -> tasks.contains(owner.task()))
            .map(
                owner ->
                    mustSuspend
                        ? reportSuspension(owner.task(), owner.epoch(), cause)
                        : client.submitChange(
                            new Change.FailTask(
                                owner.task(),
                                owner.epoch(),
                                owner.nodeId(),
                                /* isNodeFault= */ false,
                                nowMillis)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void publishFault() {
    String nodeId = replica.getLocalNodeId();
    if (!isPublishing
        && replica.isRegistered()
        && !replica.findNode(nodeId).orElseThrow().fault().equals(fault)) {
      isPublishing = true;
      Futures.reportFailure(
          client
              .submitChange(new Change.SetFault(nodeId, fault))
              .thenRun(
                  () -> {
                    isPublishing = false;
                    publishFault();
                  }));
    }
  }
}

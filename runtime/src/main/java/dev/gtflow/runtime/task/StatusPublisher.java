package dev.gtflow.runtime.task;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import java.util.Optional;

/** Copies a task's progress to its {@link TaskMonitor}, which the main loop reads. */
record StatusPublisher(TaskEpoch epoch, TaskParts parts, ChainPorts ports) {
  /** Follows a pass in which the task may have processed input and committed. */
  void recordWork(CommitScheduler commits) {
    ports.publishStageTotals();
    long pinnedBytes = parts.findChain().map(chain -> chain.getStore().getPinnedBytes()).orElse(0L);
    epoch.monitor().getMeter().recordWork(pinnedBytes, commits.getTiming());
  }

  /** Follows every action of the task's loop. */
  void publishStatus(TaskState state) {
    Optional<ChainDriver> chain = parts.findChain();
    Optional<CommitScheduler> commits = epoch.lifecycle().findCommits();
    TaskChannels channels = ports.getChannels();
    long nowNanos = epoch.loop().nowNanos();
    epoch.monitor().getTime().setActivity(findActivity(state), nowNanos);
    TaskMonitor.Progress progress =
        new TaskMonitor.Progress(
            state,
            epoch.lifecycle().getFailureCause().or(() -> parts.findStallCause(channels)),
            chain.isPresent() ? chain.get().getProcessedRecordCount() : 0,
            ports.getQueuedBytes()
                + (chain.isPresent() ? chain.get().getInputs().getBacklogBytes() : 0),
            channels.getRetainedBytes(),
            commits.isPresent() && epoch.spec().isCheckpointed()
                ? commits.get().getCommitCount()
                : 0,
            commits.isPresent() ? commits.get().getOldestChangeNanos() : TaskMonitor.NO_CHANGE,
            ports.updateQueueWait(nowNanos));
    epoch.monitor().publish(progress);
  }

  private Activity findActivity(TaskState state) {
    if (state != TaskState.RUNNING) {
      return state == TaskState.RESTORING ? Activity.STATE : Activity.IDLE;
    }
    Activity activity = parts.findChain().map(ChainDriver::findActivity).orElse(Activity.IDLE);
    // Senders and producers wait for acknowledgments, so a slow commit also empties the queues.
    return activity == Activity.IDLE && epoch.lifecycle().isCommitInFlight()
        ? Activity.COMMIT
        : activity;
  }
}

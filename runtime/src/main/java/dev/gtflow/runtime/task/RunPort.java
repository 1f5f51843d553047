package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.run.LogOpener;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.run.read.ReadWaiter;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.storage.Log;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Connects the runs of a task's keyed state to its logs and its loop. */
record RunPort(NodeServices services, HostPort host, TaskLoop loop, TaskMonitor monitor)
    implements LogOpener, ReadWaiter {
  RunContext createContext(TaskSpec spec, StateMemory memory) {
    // The task makes progress after every action of its loop, so a change needs no callback.
    return new RunContext(
        spec.id(),
        loop,
        services.environment().createRandom(),
        memory.limitInlineRuns(spec.settings().checkpointLimits().runs()),
        services.runs(),
        this,
        this,
        () -> {});
  }

  @Override
  public CompletableFuture<Log> openLog(LogId id) {
    return host.openLog(id);
  }

  @Override
  public CompletableFuture<Boolean> hasLog(LogId id) {
    return host.hasLog(id);
  }

  @Override
  public int getMaxStripeWidth() {
    return services.logService().getMaxStripeWidth();
  }

  @Override
  public void await(CompletableFuture<?> read) {
    monitor.beginStateRead(loop.nowNanos());
    try {
      loop.awaitCompletion(read);
    } finally {
      monitor.endStateRead(loop.nowNanos());
    }
  }

  @Override
  public <T> T runRead(Function<Runnable, T> read) {
    monitor.beginStateRead(loop.nowNanos());
    try {
      return read.apply(this::reportStalledDisk);
    } finally {
      monitor.endStateRead(loop.nowNanos());
    }
  }

  @Override
  public void runTransfer(Runnable transfer) {
    monitor.runStateTransfer(transfer, loop::nowNanos);
  }

  /** Runs on the main loop. The thread cannot leave its read, so another node must continue. */
  private void reportStalledDisk() {
    if (!loop.isClosed()) {
      host.reportFailure(/* isNodeFault= */ true, () -> {});
    }
  }
}

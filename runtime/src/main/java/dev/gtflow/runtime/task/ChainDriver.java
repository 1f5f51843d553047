package dev.gtflow.runtime.task;

import dev.gtflow.api.plan.LoadedJob;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Connects a task's queues, channels and sinks to its operator chain. */
final class ChainDriver implements TaskComponent {
  static final String SECTION_NAME = "chain";

  ChainDriver(
      TaskSpec spec,
      LoadedJob code,
      ChainPorts ports,
      TaskChannels channels,
      EventLoop loop,
      NodeServices services) {}

  CheckpointParticipant getParticipant() {
    return Objects.requireNonNull(null, "the operator chain is not connected yet");
  }

  void processInput() {}

  long getProcessedRecordCount() {
    return 0;
  }

  CompletableFuture<Void> awaitDeferredWork() {
    return CompletableFuture.completedFuture(null);
  }
}

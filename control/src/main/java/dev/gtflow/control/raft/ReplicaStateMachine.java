package dev.gtflow.control.raft;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.MetadataCodec;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.wire.Bytes;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Feeds committed Raft entries to the {@link Replica}. */
final class ReplicaStateMachine implements StateMachine {
  private final Environment environment;
  private final Replica replica;
  private final Supplier<Command> newTermCommand;

  ReplicaStateMachine(Environment environment, Replica replica, Supplier<Command> newTermCommand) {
    this.environment = environment;
    this.replica = replica;
    this.newTermCommand = newTermCommand;
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    runOrHalt(() -> replica.applyBatch(commitIndex, (Bytes) operation));
    return commitIndex;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    // The replica may be ahead of commitIndex. Whoever installs this skips the batches in between.
    runOrHalt(() -> chunkConsumer.accept(replica.encodeSnapshot()));
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    runOrHalt(() -> replica.installSnapshot((Bytes) chunks.get(0)));
  }

  @Override
  public Object getNewTermOperation() {
    return MetadataCodec.encodeBatch(List.of(newTermCommand.get()));
  }

  /** MicroRaft would log a failure and continue with a replica that differs from the others. */
  private void runOrHalt(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      environment.halt(e);
    }
  }
}

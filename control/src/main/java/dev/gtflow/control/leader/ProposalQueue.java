package dev.gtflow.control.leader;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The commands that await the leader's next batch. A repeated command is queued once. */
final class ProposalQueue {
  /** Beyond this, commands are dropped; their senders repeat them. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  /** Leaves room for one more command of the largest size, and for the assignments. */
  private static final int TARGET_BATCH_BYTES = RaftGroup.MAX_BATCH_BYTES / 5;

  private record Key(String nodeId, long startId, long sequence) {}

  private record QueuedCommand(Command command, int byteCount) {}

  private final Map<Key, QueuedCommand> commands = new LinkedHashMap<>();
  private final Map<String, Command.MarkDown> failures = new LinkedHashMap<>();
  private final List<Command> notices = new ArrayList<>();
  private int queuedBytes;

  void addCommand(Command command) {
    if (command instanceof Command.MarkDown failure) {
      failures.put(failure.nodeId(), failure);
    } else if (command instanceof Command.RecordFailover) {
      notices.add(command);
    } else if (command instanceof Command.Request request) {
      putCommand(new Key(request.nodeId(), request.startId(), request.sequence()), command);
    } else if (command instanceof Command.Register register) {
      // A later run displaces the queued registration of one that has ended.
      putCommand(new Key(register.node().id(), /* startId= */ 0, /* sequence= */ 0), command);
    }
  }

  boolean hasFailures() {
    return !failures.isEmpty();
  }

  private void putCommand(Key key, Command command) {
    if (queuedBytes < MAX_QUEUED_BYTES) {
      int byteCount = WireFormat.of(Command.class).encode(command).length();
      QueuedCommand previous = commands.put(key, new QueuedCommand(command, byteCount));
      queuedBytes += byteCount - (previous == null ? 0 : previous.byteCount());
    }
  }

  /** Removes the commands for one batch, and passes on those that would change {@code draft}. */
  void drainBatch(Metadata draft, Consumer<Command> batch) {
    for (Command.MarkDown failure : failures.values()) {
      if (draft.getNodeTable().isRunning(failure.nodeId(), failure.startId())) {
        batch.accept(failure);
      }
    }
    failures.clear();
    notices.forEach(batch);
    notices.clear();
    int batchBytes = 0;
    Iterator<QueuedCommand> queue = commands.values().iterator();
    while (queue.hasNext() && batchBytes < TARGET_BATCH_BYTES) {
      QueuedCommand queued = queue.next();
      queue.remove();
      queuedBytes -= queued.byteCount();
      boolean hasEffect =
          queued.command() instanceof Command.Request request
              ? draft.canApply(request)
              : draft.getNodeTable().canRegister((Command.Register) queued.command());
      if (hasEffect) {
        batchBytes += queued.byteCount();
        batch.accept(queued.command());
      }
    }
  }
}

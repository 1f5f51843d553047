package dev.gtflow.control.follower;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.JobTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.Outcome;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this node and submits its changes. The leader sends no responses: a command is repeated
 * until the local replica shows its outcome, so a completed future implies an up-to-date view.
 */
public final class CommandClient {
  /** Callers have at most a few changes pending per log, so more indicates a leak. */
  private static final int MAX_PENDING_COUNT = 4 * JobTable.MAX_TASK_COUNT;

  /** Fits a job with both its old and its new definition. */
  private static final int MAX_JOB_UPDATE_BYTES = 5 << 19;

  private static final int MAX_PROPOSAL_BYTES = 1 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(CommandClient.class);
  private static final int RETRIES_PER_WARNING = 20;

  private record PendingChange(Change change, int byteCount, CompletableFuture<Outcome> result) {}

  private final ControlContext context;
  private final Replica replica;
  private final LeaderChannel channel;
  private final NavigableMap<Long, PendingChange> pending = new TreeMap<>();
  private @Nullable NodeInfo localNode;
  private long nextSequence;
  private long firstUnsentSequence;
  private int observedTerm;
  private long observedRecordIndex;

  private boolean isSendScheduled;
  private Cancellable retryTimer = Cancellable.NONE;
  private int retryCount;

  public CommandClient(ControlContext context, LeaderChannel channel) {
    this.context = context;
    this.replica = context.replica();
    this.channel = channel;
    replica.addListener(this::handleChange);
  }

  /** Registers {@code node}, now and whenever the controller has declared it down. */
  public void registerNode(NodeInfo node) {
    localNode = node;
    scheduleSend();
  }

  /** Applies {@code change} once. A refusal fails the future with a {@link RequestException}. */
  CompletableFuture<Outcome> submitChange(Change change) {
    if (pending.size() >= MAX_PENDING_COUNT) {
      throw new IllegalStateException(
          "more than " + MAX_PENDING_COUNT + " metadata changes are pending");
    }
    int byteCount = WireFormat.of(Change.class).encode(change).length();
    int limitBytes =
        change instanceof Change.UpdateJob update && update.job().version() > 0
            ? MAX_JOB_UPDATE_BYTES
            : MAX_PROPOSAL_BYTES;
    if (byteCount > limitBytes) {
      return CompletableFuture.failedFuture(
          new RequestException(
              JobCatalog.JOB_CONFLICT,
              "the change has "
                  + byteCount
                  + " bytes of metadata; the limit is "
                  + limitBytes
                  + ", so shorten the job's parameters"));
    }
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    pending.put(nextSequence++, new PendingChange(change, byteCount, result));
    scheduleSend();
    return result;
  }

  private void handleChange() {
    Metadata metadata = replica.getMetadata();
    long recordIndex =
        metadata
            .getNodeTable()
            .findRecord(replica.getLocalNodeId())
            .map(NodeRecord::changedIndex)
            .orElse(0L);
    // A change of this node's record voids a registration that is under way.
    boolean hasProgressed =
        metadata.getTerm() != observedTerm || recordIndex != observedRecordIndex;
    if (hasProgressed) {
      // A new leader has none of the commands that its predecessor had queued.
      observedTerm = metadata.getTerm();
      observedRecordIndex = recordIndex;
      firstUnsentSequence = 0;
    }
    long oldestSequence = pending.isEmpty() ? -1 : pending.firstKey();
    for (long sequence : List.copyOf(pending.keySet())) {
      Optional<Outcome> outcome =
          metadata.findOutcome(replica.getLocalNodeId(), replica.getLocalStartId(), sequence);
      if (outcome.isPresent()) {
        hasProgressed |= sequence == oldestSequence;
        completeChange(requireNonNull(pending.remove(sequence)), outcome.get());
      }
    }
    if (hasProgressed) {
      retryTimer.cancel();
      retryTimer = Cancellable.NONE;
      retryCount = 0;
      scheduleSend();
    }
  }

  private static void completeChange(PendingChange change, Outcome outcome) {
    if (outcome.isSuccess()) {
      change.result().complete(outcome);
    } else {
      change
          .result()
          .completeExceptionally(new RequestException(outcome.errorCode(), outcome.message()));
    }
  }

  private void scheduleSend() {
    if (!isSendScheduled) {
      isSendScheduled = true;
      context
          .getLoop()
          .execute(
              () -> {
                isSendScheduled = false;
                sendCommands(channel::sendInput);
              });
    }
  }

  private void sendCommands(Consumer<LeaderInput> sender) {
    if (localNode == null || (replica.isRegistered() && pending.isEmpty())) {
      return;
    }
    List<Command> commands = new ArrayList<>();
    long index = replica.getMetadata().getIndex();
    if (!replica.isRegistered()) {
      commands.add(new Command.Register(localNode, index));
    }
    int byteCount = 0;
    for (Map.Entry<Long, PendingChange> entry : pending.tailMap(firstUnsentSequence).entrySet()) {
      if (byteCount >= MAX_PROPOSAL_BYTES) {
        break;
      }
      byteCount += entry.getValue().byteCount();
      commands.add(
          new Command.Request(
              localNode.id(),
              localNode.startId(),
              entry.getKey(),
              pending.firstKey(),
              entry.getValue().change()));
      firstUnsentSequence = entry.getKey() + 1;
    }
    if (index > 0 && !commands.isEmpty()) {
      sender.accept(new LeaderInput.Proposal(commands));
    }
    if (retryTimer == Cancellable.NONE) {
      retryTimer =
          context.getLoop().schedule(context.timeouts().getHeartbeatNanos(), this::retryCommands);
    }
  }

  private void retryCommands() {
    retryTimer = Cancellable.NONE;
    firstUnsentSequence = 0;
    retryCount++;
    if (retryCount % RETRIES_PER_WARNING == 0 && !replica.isRegistered()) {
      LOG.warn(
          "node {} is not registered: either no majority of servers is reachable, or the identifier is in use with another address or role (known entry: {})",
          replica.getLocalNodeId(),
          replica.findNode(replica.getLocalNodeId()).map(NodeInfo::toString).orElse("none"));
    }
    sendCommands(retryCount > 1 ? channel::resendInput : channel::sendInput);
  }
}

package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Route;

/** The task that a channel's end belongs to. Every method is called on that task's loop. */
public interface ChannelContext {
  TaskId getTaskId();

  long getEpoch();

  EventLoop getLoop();

  void send(Peer peer, Message message);

  /** Sends a message that may be relayed, and so be overtaken by later ones. */
  default void send(Peer peer, Message message, Route route) {
    send(peer, message);
  }

  /** Reports that {@code receiver} ignores probes, which may be due to a partial partition. */
  void reportUnresponsive(TaskId receiver);

  /** Returns the present time between the task's checkpoints, which overload extends. */
  long getCheckpointIntervalNanos();

  /** Commits the task's changes without waiting for the checkpoint interval. */
  void requestCheckpoint();

  /** Stops the task's processing until its next epoch. */
  void suspend(String cause);
}

package dev.gtflow.runtime.channel;

import dev.gtflow.runtime.checkpoint.Committer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Commits for a deterministic stateless task, which writes no checkpoint. Output is sent at once,
 * and input is acknowledged when the receivers have acknowledged what it produced. After a failure
 * the senders replay that input, so the output is delivered at least once.
 */
public final class ForwardingCommitter implements Committer {
  private final List<InboundChannel> inboundChannels;
  private final List<OutboundChannel> outboundChannels;
  private CompletableFuture<Void> lastCommit = CompletableFuture.completedFuture(null);

  public ForwardingCommitter(
      List<InboundChannel> inboundChannels, List<OutboundChannel> outboundChannels) {
    this.inboundChannels = inboundChannels;
    this.outboundChannels = outboundChannels;
  }

  @Override
  public boolean hasChanges() {
    return inboundChannels.stream().anyMatch(InboundChannel::hasChanges)
        || outboundChannels.stream().anyMatch(OutboundChannel::hasChanges);
  }

  @Override
  public boolean prepareCommit() {
    // The senders' retention limits bound the unacknowledged input, and with it the commits.
    return true;
  }

  @Override
  public CompletableFuture<Void> commit() {
    List<Runnable> acknowledgments =
        inboundChannels.stream().map(InboundChannel::prepareCommit).toList();
    for (OutboundChannel channel : outboundChannels) {
      lastCommit = CompletableFuture.allOf(lastCommit, channel.releaseWithoutCheckpoint());
    }
    lastCommit = lastCommit.thenRun(() -> acknowledgments.forEach(Runnable::run));
    return lastCommit;
  }
}

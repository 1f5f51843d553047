package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cutoff, a time before which all input sent to the job has reached this task's stages,
 * so that idle timers can tell a silent key from one whose records wait. It polls the task's
 * senders, and they theirs, but only while an idle timer is due or an {@link InputInterruptions}
 * asks. See journal/timers.md. This time is unrelated to the marks of event time.
 */
public final class InputCutoff implements TaskComponent {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the requests of a task with hundreds of senders. */
  private static final long POLL_INTERVAL_PER_SENDER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A delay that exceeds the checkpoint interval by this much may have blocked producers. */
  private static final long STALL_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After an interruption, producers get the timeout to send again, within these bounds. */
  private static final long MIN_GRACE_MILLIS = 2_000;

  /** A longer timeout needs an {@link InputInterruptions}, or rare failures would stop it. */
  static final long MAX_GRACE_MILLIS = 30_000;

  /** Idle timers fire at least this late, so a smaller step makes none early. */
  private static final long MIN_CLOCK_STEP_MILLIS = 1_000;

  /**
   * @param cutoffNanos the input that producers could send before this time has been processed
   * @param interruptionNanos the last time at which producers may have been unable to send
   */
  private record Cutoff(long cutoffNanos, long interruptionNanos) {
    Cutoff merge(long otherCutoffNanos, long otherInterruptionNanos) {
      return new Cutoff(
          Math.min(cutoffNanos, otherCutoffNanos),
          Math.max(interruptionNanos, otherInterruptionNanos));
    }
  }

  /** What the stages of the task have yet to process or to emit. */
  interface Chain {
    /** Returns whether input waits in the backlog of a reconfiguration. */
    boolean hasBacklog();

    boolean hasUnfinishedWork();

    List<OutboundChannel> getOutboundChannels();

    /** Returns the earliest timer whose callback may cause output of the stage. */
    long getEarliestOutputMillis(String stageName);

    /** Is empty unless an idle timer's timeout exceeds {@link #MAX_GRACE_MILLIS}. */
    Optional<InputInterruptions> findInterruptions();
  }

  private final LogOwner task;
  private final TaskLifecycle lifecycle;
  private final TaskSpec spec;
  private final HostPort host;
  private final TaskLoop loop;
  private final ClusterClock clock;
  private List<GetCutoff> requests;
  private final List<SourceQueue> sourceQueues = new ArrayList<>();

  /** For each outbound channel, the latest cutoff whose output the receivers have processed. */
  private final Map<Integer, Cutoff> deliveredByChannel = new HashMap<>();

  private final Set<Integer> awaitedChannelIds = new HashSet<>();
  private @Nullable Cutoff confirmed;
  private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);

  /** Is empty in a relay task, until the restore ends, and once the chain is closed. */
  private Optional<Chain> chain = Optional.empty();

  private Optional<InputInterruptions> interruptions = Optional.empty();
  private long clockOffsetMillis;
  private long interruptionNanos;
  private long nextPollNanos = Long.MIN_VALUE;

  InputCutoff(LogOwner task, TaskEpoch epoch) {
    this.task = task;
    lifecycle = epoch.lifecycle();
    spec = epoch.spec();
    host = epoch.host();
    loop = epoch.loop();
    clock = epoch.services().clock();
    requests = GetCutoff.listRequests(spec, spec.job());
    clockOffsetMillis = clock.getOffsetMillis();
  }

  void setSenders(JobInfo job) {
    requests = GetCutoff.listRequests(spec, job);
  }

  void setChain(Chain restoredChain) {
    chain = Optional.of(restoredChain);
    interruptions = restoredChain.findInterruptions();
  }

  void removeChain() {
    chain = Optional.empty();
    interruptions = Optional.empty();
  }

  long postponeIdleDeadline(long deadlineMillis, long timeoutMillis) {
    return interruptions.isEmpty()
        ? deadlineMillis
        : interruptions.get().postponeDeadline(deadlineMillis, timeoutMillis);
  }

  SourceQueue createSourceQueue() {
    SourceQueue queue = new SourceQueue(this::nowNanos, this::getStallThresholdNanos);
    sourceQueues.add(queue);
    return queue;
  }

  long getPollIntervalNanos() {
    return Math.max(MIN_POLL_INTERVAL_NANOS, requests.size() * POLL_INTERVAL_PER_SENDER_NANOS);
  }

  /** Called when the task starts to accept input. */
  void recordInterruption() {
    interruptionNanos = nowNanos();
  }

  /** Notes that a producer has had records for this task for {@code waitNanos}. */
  public void recordWait(long waitNanos) {
    sourceQueues.forEach(queue -> queue.reportBlockedProducer(waitNanos));
  }

  /** Records an interruption if something that was due at {@code dueNanos} is long overdue. */
  void checkDelay(long dueNanos) {
    if (nowNanos() - dueNanos > getStallThresholdNanos()) {
      recordInterruption();
    }
  }

  /** Returns the age of the latest deadline that may fire with this timeout, if any, and polls. */
  OptionalLong requestIdleLimitAgeNanos(long timeoutMillis) {
    checkClockStep();
    pollIfDue();
    long graceMillis = Math.min(Math.max(timeoutMillis, MIN_GRACE_MILLIS), MAX_GRACE_MILLIS);
    return confirmed == null
            || confirmed.cutoffNanos() - confirmed.interruptionNanos()
                < TimeUnit.MILLISECONDS.toNanos(graceMillis)
        ? OptionalLong.empty()
        : OptionalLong.of(nowNanos() - confirmed.cutoffNanos());
  }

  /** Waits for a poll, but not for the delivery of its output, which a backlog may delay. */
  public CompletableFuture<CutoffAges> answerReceiver(int channelId) {
    pollIfDue();
    return poll.thenApply(ignored -> getDeliveredAges(channelId));
  }

  private CutoffAges getDeliveredAges(int channelId) {
    Cutoff delivered =
        channelId == GetCutoff.RELAY_CHANNEL_ID ? confirmed : deliveredByChannel.get(channelId);
    // An interruption that lasts until now permits no deadline.
    return delivered == null || !task.isProcessing()
        ? new CutoffAges(0, 0)
        : new CutoffAges(
            nowNanos() - delivered.cutoffNanos(), nowNanos() - delivered.interruptionNanos());
  }

  /** Keys had no chance to send in the time that a step of the clock skips. */
  private void checkClockStep() {
    long offsetMillis = clock.getOffsetMillis();
    if (offsetMillis - clockOffsetMillis >= MIN_CLOCK_STEP_MILLIS) {
      recordInterruption();
      confirmed = null;
    }
    clockOffsetMillis = offsetMillis;
  }

  void pollIfDue() {
    long startNanos = nowNanos();
    if (startNanos < nextPollNanos || !poll.isDone() || !task.isProcessing()) {
      return;
    }
    nextPollNanos = startNanos + getPollIntervalNanos();
    List<GetCutoff> senders = requests;
    // A task that is cut off or superseded gets no input, although its keys may be active.
    poll =
        task.confirmOwnership()
            .thenCompose(ignored -> TaskLoop.awaitAll(sourceQueues, SourceQueue::checkPath))
            .thenCompose(ignored -> loop.callMainLoop(() -> host.askSenders(senders)))
            .thenAccept(answers -> finishPoll(startNanos, senders.size(), answers));
  }

  private void finishPoll(long startNanos, int senderCount, List<CutoffAges> answers) {
    checkDelay(startNanos);
    checkClockStep();
    boolean isReconfiguring =
        !lifecycle.getPhase().isOpen() || chain.filter(Chain::hasBacklog).isPresent();
    if (answers.size() < senderCount || isReconfiguring) {
      recordInterruption();
    }
    Cutoff cutoff = new Cutoff(startNanos, interruptionNanos);
    for (CutoffAges ages : answers) {
      cutoff =
          cutoff.merge(
              startNanos - ages.cutoffAgeNanos(), nowNanos() - ages.interruptionAgeNanos());
    }
    for (SourceQueue queue : sourceQueues) {
      cutoff = cutoff.merge(queue.getCutoffNanos(), queue.getLastStallEndNanos());
    }
    confirmed = cutoff;
    if (interruptions.isPresent()) {
      long nowMillis = clock.getTimeMillis();
      interruptions
          .get()
          .recordPoll(
              nowMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos() - cutoff.interruptionNanos()),
              nowMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos() - cutoff.cutoffNanos()),
              nowMillis);
    }

    if (chain.isPresent() && !chain.get().hasUnfinishedWork()) {
      for (OutboundChannel channel : chain.get().getOutboundChannels()) {
        awaitDelivery(channel, limitByTimers(cutoff, chain.get(), channel));
      }
    }
  }

  /** What an overdue timer has yet to emit is waiting input for the channel's receivers. */
  private Cutoff limitByTimers(Cutoff cutoff, Chain stages, OutboundChannel channel) {
    String stageName = spec.plan().graph().channels().get(channel.getDescriptor().id()).fromStage();
    long nowMillis = clock.getTimeMillis();
    long timerMillis = Math.max(0, stages.getEarliestOutputMillis(stageName));
    long overdueNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMillis - timerMillis + 1));
    return cutoff.merge(nowNanos() - overdueNanos, cutoff.interruptionNanos());
  }

  private void awaitDelivery(OutboundChannel channel, Cutoff cutoff) {
    int channelId = channel.getDescriptor().id();
    if (awaitedChannelIds.add(channelId)) {
      channel
          .awaitAcknowledgment()
          .thenRun(
              () -> {
                awaitedChannelIds.remove(channelId);
                deliveredByChannel.put(channelId, cutoff);
              });
    }
  }

  private long getStallThresholdNanos() {
    return host.getTickIntervalNanos() + STALL_MARGIN_NANOS;
  }

  private long nowNanos() {
    return loop.nowNanos();
  }
}

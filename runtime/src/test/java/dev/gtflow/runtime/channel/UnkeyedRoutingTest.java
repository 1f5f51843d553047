package dev.gtflow.runtime.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.route.JobRoutes.Owner;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends unkeyed records to three receivers, of which partition 0 is on the sender's node. */
class UnkeyedRoutingTest implements ChannelContext {
  private static final Peer LOCAL = new Peer("local", 1);
  private static final int RECORD_COUNT = 20_000;
  private static final int RECORD_BYTES = 100;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startNode(LOCAL, simulator.createDisk()).getMainLoop();
  private final Deque<DataFrame> frames = new ArrayDeque<>();
  private final MemoryBudget budget = new MemoryBudget(4L << 30);
  private final OutboundChannel channel = createChannel(budget, /* isExactlyOnce= */ true);
  private long serialNumber;

  @BeforeEach
  void setReceivers() {
    Owner remote = new Owner(new Peer("remote", 1), 1);
    channel.setReceivers(Map.of(0, new Owner(LOCAL, 1), 1, remote, 2, remote));
  }

  @Test
  void localReceiverIsPreferredOnlyWhileItKeepsUp() {
    assertThat(measureLocalShare(1, true)).isBetween(0.3, 0.4);
    assertThat(measureLocalShare(1, true)).isBetween(0.45, 0.55);
    assertThat(measureLocalShare(10, true)).isEqualTo(1);
    assertThat(measureLocalShare(3, false)).isLessThan(0.4);
    assertThat(measureLocalShare(2, true)).isLessThan(0.6);
    assertThat(measureLocalShare(10, true)).isEqualTo(1);
  }

  @Test
  void receiverLosesPreferenceWhenItMovesToAnotherNode() {
    assertThat(measureLocalShare(12, true)).isEqualTo(1);
    Owner remote = new Owner(new Peer("remote", 1), 2);
    channel.setReceivers(Map.of(0, remote, 1, remote, 2, remote));

    assertThat(measureLocalShare(1, true)).isBetween(0.3, 0.4);
  }

  @Test
  void recordIsReroutedOnlyOnceAmongReceiversThatAnswerLate() {
    OutboundChannel weak = createChannel(budget, /* isExactlyOnce= */ false);
    Owner local = new Owner(LOCAL, 1);
    weak.setReceivers(Map.of(0, local, 1, local, 2, local));
    weak.writeUnkeyed(new byte[RECORD_BYTES], 0, RECORD_BYTES);
    int copyCount = 0;
    for (int step = 0; step < 20; step++) {
      weak.writeSection().onDurable().run();
      simulator.runFor(Duration.ofSeconds(5));
      for (DataFrame frame; (frame = frames.poll()) != null; ) {
        copyCount += frame.records().isEmpty() ? 0 : 1;
        weak.onAck(
            new AckFrame(
                frame.header(),
                ++serialNumber,
                AckFrame.Kind.IMMEDIATE,
                0,
                frame.getEnd(),
                Long.MAX_VALUE));
      }
    }
    assertThat(copyCount).isEqualTo(2);
  }

  @Test
  void blockedSendersStayWithinOneBudget() {
    MemoryBudget small = new MemoryBudget(8 << 20);
    long retainedBytes = 0;
    for (int senderIndex = 0; senderIndex < 48; senderIndex++) {
      OutboundChannel sender = createChannel(small, /* isExactlyOnce= */ true);
      while (sender.hasCapacity()) {
        sender.write(0, new byte[RECORD_BYTES], 0, RECORD_BYTES);
      }
      assertThat(sender.getRetainedBytes()).isPositive();
      retainedBytes += sender.getRetainedBytes();
    }
    assertThat(retainedBytes).isBetween(4L << 20, 9L << 20);
  }

  @Test
  void snapshotKeepsTheMapByWhichItsRecordsWereRouted() {
    RangeMap split =
        RangeLayout.createEqual(3)
            .applyStep(
                RangeStep.Begin.createSplit(RangeMap.createEqual(3).getEntry(0), 1), partition -> 1)
            .applyStep(new RangeStep.Switch(0), partition -> 1)
            .map();
    OutboundChannel sender = createChannel(budget, /* isExactlyOnce= */ true, split);
    sender.write(0, new byte[RECORD_BYTES], 0, RECORD_BYTES);
    sender.writeSection().onDurable().run();

    sender.beginSnapshot();
    OutboundChannel restored = createChannel(budget, /* isExactlyOnce= */ true, split);
    WireWriter section = new WireWriter();
    sender.writeSection().parts().forEach(section::writeRaw);
    restored.restoreSection(section.toBytes());
    restored.finishRestore();

    assertThat(restored.getReceiverMap()).isEqualTo(split);
    assertThat(restored.getRetainedBytes()).isEqualTo(sender.getRetainedBytes());
  }

  private OutboundChannel createChannel(MemoryBudget memory, boolean isExactlyOnce) {
    return createChannel(memory, isExactlyOnce, RangeMap.createEqual(3));
  }

  private OutboundChannel createChannel(MemoryBudget memory, boolean isExactlyOnce, RangeMap map) {
    return new OutboundChannel(
        new ChannelDescriptor(0, "channel", 0, 1, 1, 3, Routing.ANY, false, isExactlyOnce, 1 << 20),
        this,
        LOCAL,
        new ChannelMetrics(new Metrics(), "job", "channel"),
        new BufferLimit(memory, 1L << 30),
        map);
  }

  /** Returns the local receiver's share of the last of several checkpoint intervals. */
  private double measureLocalShare(int intervalCount, boolean isLocalCommitting) {
    long localBytes = 0;
    byte[] record = new byte[RECORD_BYTES - 1];
    for (int interval = 0; interval < intervalCount; interval++) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        channel.writeUnkeyed(record, 0, record.length);
      }
      channel.writeSection().onDurable().run();
      localBytes = 0;
      for (DataFrame frame; (frame = frames.poll()) != null; ) {
        boolean isLocal = frame.header().receiver().partition() == 0;
        localBytes += isLocal ? frame.records().length() : 0;
        long committed = isLocal && !isLocalCommitting ? 0 : frame.getEnd();
        channel.onAck(
            new AckFrame(
                frame.header(),
                ++serialNumber,
                AckFrame.Kind.IMMEDIATE,
                committed,
                frame.getEnd(),
                Long.MAX_VALUE));
      }
      simulator.runFor(Duration.ofMillis(250));
    }
    return localBytes / (double) (RECORD_COUNT * RECORD_BYTES);
  }

  @Override
  public TaskId getTaskId() {
    return new TaskId(1, 0, 0);
  }

  @Override
  public long getEpoch() {
    return 1;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void send(Peer peer, Message message) {
    frames.add((DataFrame) message);
  }

  @Override
  public void reportUnresponsive(TaskId receiver) {}

  @Override
  public long getCheckpointIntervalNanos() {
    return 0;
  }

  @Override
  public void requestCheckpoint() {}

  @Override
  public void suspend(String cause) {
    throw new AssertionError(cause);
  }
}

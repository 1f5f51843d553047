package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.metrics.Counter;
import dev.gtflow.protocol.metrics.HighWaterMark;
import dev.gtflow.protocol.metrics.Metrics;

/** What one channel costs, summed over the tasks of a node. */
public final class ChannelMetrics {
  /** The component label under which channels count stale epochs. */
  public static final String COMPONENT = "channel";

  final Counter records;
  final Counter sentBytes;
  final Counter replayedBytes;
  final Counter reroutedBytes;
  final Counter dataFrames;
  final Counter ackFrames;
  final Counter checkpointBytes;
  final Counter duplicateBytes;
  final Counter reorderedBytes;
  final Counter creditWaits;
  final Counter creditRevocations;
  final Counter staleEpochRejections;
  final HighWaterMark inFlightBytes;
  final HighWaterMark inFlightLimitBytes;
  final HighWaterMark senderPositions;

  private final Metrics metrics;
  private final String[] labels;

  public ChannelMetrics(Metrics metrics, String jobName, String channelName) {
    this.metrics = metrics;
    labels = new String[] {"job", jobName, "channel", channelName};
    records = createCounter("records", "Records emitted.");
    sentBytes = createCounter("sent_bytes", "Record bytes sent, replays included.");
    replayedBytes = createCounter("replayed_bytes", "Record bytes sent again or after a restore.");
    reroutedBytes =
        createCounter(
            "rerouted_bytes",
            "Record bytes moved to the successors of a split or merged receiver.");
    dataFrames = createCounter("data_frames", "Data frames and probes sent.");
    ackFrames = createCounter("ack_frames", "Acknowledgment and credit frames sent.");
    checkpointBytes = createCounter("checkpoint_bytes", "Output and positions checkpointed.");
    duplicateBytes = createCounter("duplicate_bytes", "Record bytes discarded as duplicates.");
    reorderedBytes = createCounter("reordered_bytes", "Record bytes held in a reorder buffer.");
    creditWaits = createCounter("credit_waits", "Times that a sender ran out of credit.");
    creditRevocations = createCounter("credit_revocations", "Unused grants that were revoked.");
    staleEpochRejections = metrics.getStaleEpochCounter(COMPONENT);
    inFlightBytes =
        createHighWaterMark(
            "peak_in_flight_bytes", "The most unprocessed input and unused credit of one task.");
    inFlightLimitBytes =
        createHighWaterMark("in_flight_limit_bytes", "One task's budget and reserved credit.");
    senderPositions =
        createHighWaterMark("peak_sender_positions", "The most deduplication entries of one task.");
  }

  private HighWaterMark createHighWaterMark(String name, String help) {
    return metrics.getHighWaterMark("gtflow_channel_" + name, help, labels);
  }

  private Counter createCounter(String name, String help) {
    return metrics.counter("gtflow_channel_" + name + "_total", help, labels);
  }
}

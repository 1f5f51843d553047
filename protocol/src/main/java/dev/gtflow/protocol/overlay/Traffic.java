package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.overlay.RoutedFrame.Service;

/**
 * The kinds of frames that have a {@link WriteQueue} each, and how long that waits for them. See
 * journal/waves.md.
 */
enum Traffic {
  /** Uplinks, receipts, secondary routes and all frames of a small cluster: a fixed delay. */
  STANDARD(3, 0, 0),
  /** Any few of a cell's nodes may commit at a tick, so no share of them is awaited. */
  SHARD_CROSSING(8, 4, 0),
  /** Each pass costs every member a sync and a reply. */
  SHARD_DOWNLINK(40, 3, 70),
  CROSSING(25, 3, 70),
  DOWNLINK(20, 3, 70);

  /** How long the first frame waits for a wave. */
  final long maxDelayNanos;

  /** A wave has ended when no further source has delivered for this long. */
  final long idleTimeoutNanos;

  /** The share of the active sources that makes a wave. */
  final int minSourcePercent;

  Traffic(int maxDelayMillis, int idleTimeoutMillis, int minSourcePercent) {
    maxDelayNanos = MILLISECONDS.toNanos(maxDelayMillis);
    idleTimeoutNanos = MILLISECONDS.toNanos(idleTimeoutMillis);
    this.minSourcePercent = minSourcePercent;
  }

  /** Returns the kind of a large cluster's frame that leaves in {@code stage}. */
  static Traffic classifyFrame(Service service, int stage) {
    if (service == Service.SECONDARY
        || (stage != RoutedFrame.CROSSING && stage != RoutedFrame.DOWNLINK)) {
      return STANDARD;
    }
    if (stage == RoutedFrame.CROSSING) {
      return service == Service.DEFERRABLE ? SHARD_CROSSING : CROSSING;
    }
    return service == Service.DEFERRABLE ? SHARD_DOWNLINK : DOWNLINK;
  }
}

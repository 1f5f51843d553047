package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.runtime.channel.AckFrame;
import dev.gtflow.runtime.channel.DataFrame;
import dev.gtflow.runtime.channel.LinkHeader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Sends the small frames of a wide shuffle through a third server. All links between one block of
 * senders and one block of receivers share that server, so a task has one peer per block. Probes
 * and their answers go directly. Main loop only.
 */
final class FrameRelay {
  /** Off by default while it is compared with direct links; see journal/thousand-machines.md. */
  private static final boolean IS_ENABLED = Boolean.getBoolean("gtflow.relayFrames");

  private static final int SENDERS_PER_BLOCK = 32;
  private static final int RECEIVERS_PER_BLOCK = 16;
  private static final int MAX_FRAME_BYTES = 4 << 10;
  private static final int MAX_HELD_FRAME_COUNT = 1024;
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  record Entry(Peer origin, Peer destination, Optional<DataFrame> data, Optional<AckFrame> ack) {}

  @MessageType(id = 319)
  record RelayedFrames(List<Entry> entries) implements Message {}

  private final NodeServices services;
  private final Map<Peer, List<Entry>> heldEntries = new LinkedHashMap<>();
  private int heldCount;
  private long flushNanos = Long.MAX_VALUE;

  FrameRelay(NodeServices services) {
    this.services = services;
  }

  void start(BiConsumer<Peer, DataFrame> onData, BiConsumer<Peer, AckFrame> onAck) {
    services
        .messenger()
        .subscribe(
            RelayedFrames.class,
            Permission.NODE,
            (peer, frames) -> {
              for (Entry entry : frames.entries()) {
                if (entry.destination().equals(services.messenger().getLocalPeer())) {
                  entry.data().ifPresent(frame -> onData.accept(entry.origin(), frame));
                  entry.ack().ifPresent(frame -> onAck.accept(entry.origin(), frame));
                } else {
                  holdEntry(entry.destination(), entry, LINGER_NANOS);
                }
              }
            });
  }

  void send(Peer destination, Message message) {
    Peer origin = services.messenger().getLocalPeer();
    if (IS_ENABLED
        && message instanceof DataFrame frame
        && frame.isDeferrable()
        && !frame.isAckUrgent()
        && frame.records().length() <= MAX_FRAME_BYTES) {
      relayEntry(
          frame.header(), new Entry(origin, destination, Optional.of(frame), Optional.empty()));
    } else if (IS_ENABLED
        && message instanceof AckFrame ack
        && ack.kind() == AckFrame.Kind.DELAYED) {
      relayEntry(ack.header(), new Entry(origin, destination, Optional.empty(), Optional.of(ack)));
    } else {
      services.messenger().send(destination, message);
    }
  }

  private void relayEntry(LinkHeader link, Entry entry) {
    List<NodeInfo> servers = services.cluster().getServers();
    long blocks =
        ((long) (link.sender().partition() / SENDERS_PER_BLOCK) << 32)
            | link.receiver().partition() / RECEIVERS_PER_BLOCK;
    int start = new SplittableRandom(blocks).nextInt(servers.size());
    for (int step = 0; step < servers.size(); step++) {
      NodeInfo server = servers.get((start + step) % servers.size());
      if (!services.failureReporter().isSuspected(server.id())) {
        holdEntry(server.address(), entry, 0);
        return;
      }
    }
  }

  private void holdEntry(Peer nextHop, Entry entry, long lingerNanos) {
    heldEntries.computeIfAbsent(nextHop, peer -> new ArrayList<>()).add(entry);
    long deadlineNanos = services.getMainLoop().nowNanos() + lingerNanos;
    if (++heldCount == MAX_HELD_FRAME_COUNT) {
      flushEntries();
    } else if (deadlineNanos < flushNanos) {
      flushNanos = deadlineNanos;
      services.getMainLoop().schedule(lingerNanos, this::flushEntries);
    }
  }

  private void flushEntries() {
    heldEntries.forEach(
        (peer, entries) -> services.messenger().send(peer, new RelayedFrames(entries)));
    heldEntries.clear();
    heldCount = 0;
    flushNanos = Long.MAX_VALUE;
  }
}

package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.StatusBundle;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Returns statuses to the producers whose bundles this node forwards. They normally wait for one of
 * the producer's next bundles: those of all its partitions then share one frame, which also carries
 * TCP's acknowledgment, and the connection's state is in the CPU's cache. Main loop only.
 */
final class StatusProxy {
  /** Sending a frame costs as much as receiving one, so this limits a node to 5,000 a second. */
  private static final long INTERVAL_NANOS_PER_CLIENT = 200_000;

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(625);

  private static final long EXPIRY_NANOS = SECONDS.toNanos(60);

  private static final class Client {
    final WireWriter items = new WireWriter();
    Peer address;
    boolean isWaiting;
    boolean isActive;

    /** The number of the sweep that sends {@link #items}. */
    long dueSweepNumber;

    long nextSendNanos = Long.MIN_VALUE;

    Client(Peer address) {
      this.address = address;
    }
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final Long2ObjectHashMap<Client> clientsByInstanceId = new Long2ObjectHashMap<>();
  private List<Client> dueClients = new ArrayList<>();
  private List<Client> nextDueClients = new ArrayList<>();
  private long sweepNumber;

  StatusProxy(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
  }

  void recordBundle(Peer producer, BatchBundle bundle) {
    Client client = clientsByInstanceId.get(bundle.instanceId());
    if (client == null) {
      if (clientsByInstanceId.isEmpty()) {
        loop.schedule(EXPIRY_NANOS, this::removeIdleClients);
      }
      client = new Client(producer);
      clientsByInstanceId.put(bundle.instanceId(), client);
    } else if (!client.address.equals(producer)) {
      client.address = producer;
    }
    client.isActive = true;
    client.isWaiting = bundle.isUrgent();
    if (client.isWaiting || loop.nowNanos() >= client.nextSendNanos) {
      sendItems(client);
    }
  }

  void addStatuses(ForwardedStatuses message) {
    for (WireReader reader = new WireReader(message.items()); reader.hasRemaining(); ) {
      Bytes item = reader.readBytes();
      Client client = clientsByInstanceId.get(IngestItems.readInstanceId(item));
      if (client != null) {
        addItem(client, item);
      }
    }
  }

  private void addItem(Client client, Bytes item) {
    boolean isFirst = client.items.getSize() == 0;
    client.items.writeBytes(item);
    if (client.isWaiting) {
      sendItems(client);
    } else if (isFirst) {
      if (dueClients.isEmpty() && nextDueClients.isEmpty()) {
        loop.schedule(getIntervalNanos(), this::sendDueItems);
      }
      client.dueSweepNumber = sweepNumber + 2;
      nextDueClients.add(client);
    }
  }

  private void sendDueItems() {
    sweepNumber++;
    for (Client client : dueClients) {
      if (client.dueSweepNumber == sweepNumber) {
        sendItems(client);
      }
    }
    dueClients = nextDueClients;
    nextDueClients = new ArrayList<>();
    if (!dueClients.isEmpty()) {
      loop.schedule(getIntervalNanos(), this::sendDueItems);
    }
  }

  private void sendItems(Client client) {
    if (client.items.getSize() > 0) {
      Bytes items = client.items.toBytes();
      messenger.send(
          client.address,
          new StatusBundle(Bytes.wrap(Arrays.copyOf(items.array(), items.length()))));
      client.items.reset();
      client.nextSendNanos = loop.nowNanos() + getIntervalNanos();
    }
  }

  private long getIntervalNanos() {
    return Math.max(
        MIN_INTERVAL_NANOS,
        Math.min(clientsByInstanceId.size() * INTERVAL_NANOS_PER_CLIENT, MAX_INTERVAL_NANOS));
  }

  private void removeIdleClients() {
    clientsByInstanceId.values().removeIf(client -> !client.isActive);
    clientsByInstanceId.values().forEach(client -> client.isActive = false);
    if (!clientsByInstanceId.isEmpty()) {
      loop.schedule(EXPIRY_NANOS, this::removeIdleClients);
    }
  }
}

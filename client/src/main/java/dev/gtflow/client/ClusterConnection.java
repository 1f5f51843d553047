package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What the non-blocking producers and readers of one process share. Create one for each {@link
 * Messenger}, and use it on the main loop only.
 */
public final class ClusterConnection {
  private final EventLoop loop;
  private final Messenger messenger;
  private final List<Peer> servers;
  private final RandomGenerator random;
  private final Map<String, RouteWatcher> watchers = new HashMap<>();
  private final Map<Long, Consumer<ProduceStatus>> statusListeners = new HashMap<>();
  private long staleEpochRejectionCount;

  /** Creates a connection that asks {@code servers} for routes; any one that is up suffices. */
  public ClusterConnection(Environment environment, Messenger messenger, List<Peer> servers) {
    this.messenger = messenger;

    loop = environment.getMainLoop();
    random = environment.createRandom();
    // Neighbors in the configured list tend to fail together.
    this.servers = new ArrayList<>(new LinkedHashSet<>(servers));
    Collections.shuffle(this.servers, new Random(random.nextLong()));
    messenger.subscribe(
        ProduceStatus.class,
        Permission.NODE,
        (sender, status) ->
            statusListeners.getOrDefault(status.instanceId(), unused -> {}).accept(status));
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the shared watcher of a job's routes. It runs while it has listeners. */
  public RouteWatcher watchRoutes(String jobName) {
    watchers.values().removeIf(watcher -> !watcher.isReusable());
    return watchers.computeIfAbsent(jobName, name -> new RouteWatcher(this, servers, name));
  }

  /** Delivers the statuses that are addressed to one producer instance. */
  public Cancellable addStatusListener(long instanceId, Consumer<ProduceStatus> listener) {
    statusListeners.put(instanceId, listener);
    return () -> statusListeners.remove(instanceId);
  }

  public void countStaleEpochRejection() {
    staleEpochRejectionCount++;
  }

  /** Returns how many messages from superseded task epochs were rejected. */
  public long getStaleEpochRejectionCount() {
    return staleEpochRejectionCount;
  }
}

package dev.gtflow.client.route;

import dev.gtflow.client.cluster.ClientDirectory;
import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.ingest.StatusBundle;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.route.MoveAnnouncement;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What the non-blocking producers and readers of one process share. Create one for each {@link
 * Messenger}, and use it on the main loop only.
 */
public final class ClusterConnection {
  private record Subject(String jobName, boolean isForProducers) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final ServerDirectory directory;
  private final RandomGenerator random;
  private final Map<Subject, RouteWatcher> watchers = new LinkedHashMap<>();
  private final Map<Long, Consumer<ProduceStatus>> statusListeners = new HashMap<>();
  private long staleEpochRejectionCount;

  /** Creates a client's connection. {@code servers} is needed only for the first contact. */
  public ClusterConnection(Environment environment, Messenger messenger, List<Peer> servers) {
    this(environment, messenger, ClientDirectory.getOrCreate(environment, messenger, servers));
  }

  /** Creates a connection that asks the servers of {@code directory} for routes. */
  public ClusterConnection(
      Environment environment, Messenger messenger, ServerDirectory directory) {
    this.directory = directory;
    this.messenger = messenger;

    loop = environment.getMainLoop();
    random = environment.createRandom();

    messenger.subscribe(
        ProduceStatus.class, Permission.NODE, (sender, status) -> deliverStatus(status));
    messenger.subscribe(
        StatusBundle.class,
        Permission.NODE,
        (sender, bundle) -> {
          for (WireReader items = new WireReader(bundle.items()); items.hasRemaining(); ) {
            deliverStatus(IngestItems.readStatus(new WireReader(items.readBytes())));
          }
        });
    // Any message opens the connection.
    if (messenger.getLocalPeer().isClient()) {
      messenger.subscribe(
          MoveAnnouncement.class,
          Permission.NODE,
          (owner, move) ->
              watchers.values().stream()
                  .findAny()
                  .ifPresent(routes -> routes.requestRoutes(move.target(), 0)));
    }
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  public ServerDirectory getDirectory() {
    return directory;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the shared watcher of a job's routes. It runs while it has listeners. */
  public RouteWatcher watchRoutes(String jobName) {
    return watchRoutes(new Subject(jobName, /* isForProducers= */ false));
  }

  /** Like {@link #watchRoutes(String)}, without the replaced tasks that only readers need. */
  public RouteWatcher watchProducerRoutes(String jobName) {
    return watchRoutes(new Subject(jobName, /* isForProducers= */ true));
  }

  private RouteWatcher watchRoutes(Subject subject) {
    watchers.values().removeIf(watcher -> !watcher.isReusable());
    return watchers.computeIfAbsent(
        subject, unused -> new RouteWatcher(this, subject.jobName, subject.isForProducers));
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

  private void deliverStatus(ProduceStatus status) {
    statusListeners.getOrDefault(status.instanceId(), unused -> {}).accept(status);
  }
}

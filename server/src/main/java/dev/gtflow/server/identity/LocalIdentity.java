package dev.gtflow.server.identity;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.net.ServerAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * This node's identity in memory, on disk and towards its peers. A server's directory is not
 * written before {@link #saveClaim}. Main loop only.
 */
final class LocalIdentity {
  private final Environment environment;
  private final ServerAddress localNode;
  private final long startId;
  private final EventLoop diskLoop;
  private final IdentityFile file;
  private final FileSaver<StoredIdentity> saver;
  private final List<Runnable> membershipListeners = new ArrayList<>();
  private StoredIdentity stored = StoredIdentity.EMPTY;
  private DiskClaim publishedClaim = DiskClaim.NONE;
  private long registeredIndex;
  private long historyId;
  private boolean isPersistent;
  private ProcessIdentity process;

  LocalIdentity(Environment environment, EventLoop diskLoop, String nodeId, long startId) {
    this.environment = environment;
    this.diskLoop = diskLoop;
    this.startId = startId;
    localNode = new ServerAddress(nodeId, environment.getNetwork().getLocalPeer());
    file = new IdentityFile(environment.getDisk());
    saver =
        new FileSaver<>(
            environment.getMainLoop(),
            diskLoop,
            "the node's identity",
            () -> stored,
            file::writeIdentity);
    process = describeProcess();
  }

  CompletableFuture<Optional<StoredIdentity>> readFile() {
    return CompletableFuture.supplyAsync(file::readIdentity, diskLoop)
        .whenCompleteAsync((identity, failure) -> {}, environment.getMainLoop());
  }

  /** Takes the identity that was read, once it is known to be this node's. */
  void restoreIdentity(StoredIdentity identity) {
    stored = identity;
    publishMembership();
  }

  /** Lets a worker, which has no claim, persist its membership. */
  void enablePersistence() {
    isPersistent = true;
  }

  ServerAddress getLocalNode() {
    return localNode;
  }

  ProcessIdentity getProcess() {
    return process;
  }

  Membership getMembership() {
    return stored.membership();
  }

  long getClusterId() {
    return getMembership().clusterId();
  }

  DiskClaim getStoredClaim() {
    return stored.claim();
  }

  Optional<String> findSaveFailure() {
    return saver.findFailure();
  }

  void addMembershipListener(Runnable listener) {
    membershipListeners.add(listener);
  }

  /** Adopts the first cluster, and afterwards only later memberships of that cluster. */
  void adoptMembership(Membership membership) {
    if (getClusterId() != 0 && getClusterId() != membership.clusterId()) {
      return;
    }
    Membership merged = getClusterId() == 0 ? membership : getMembership().mergeWith(membership);
    if (merged.clusterId() != 0 && !merged.equals(getMembership())) {
      stored = stored.withMembership(merged);
      if (isPersistent) {
        saver.saveState();
      }
      publishMembership();
    }
  }

  /** Makes the directory this server's, and completes once {@code claim} is durable. */
  CompletableFuture<Void> saveClaim(DiskClaim claim) {
    isPersistent = true;
    stored = new StoredIdentity(getMembership(), Optional.of(localNode), claim);
    return saver.saveState();
  }

  /** Makes the next start join {@code cluster} as if the directory were empty, and then halts. */
  void switchCluster(Membership cluster, Throwable haltCause) {
    StoredIdentity identity = StoredIdentity.EMPTY.withMembership(cluster);
    // Halting on the disk loop ensures that no queued save follows this write.
    diskLoop.execute(
        () -> {
          try {
            file.writeIdentity(identity);
            environment.halt(haltCause);
          } catch (IOException e) {
            environment.halt(e);
          }
        });
  }

  void publishClaim(DiskClaim claim) {
    publishedClaim = claim;
    publishProcess();
  }

  void publishHistory(long newHistoryId) {
    if (newHistoryId != historyId) {
      historyId = newHistoryId;
      publishProcess();
    }
  }

  void publishRegistration(long index) {
    registeredIndex = index;
    publishProcess();
  }

  private void publishMembership() {
    membershipListeners.forEach(Runnable::run);
    publishProcess();
  }

  private void publishProcess() {
    process = describeProcess();
    environment.getNetwork().getPeerFilter().recheckPeers();
  }

  private ProcessIdentity describeProcess() {
    return new ProcessIdentity(
        localNode.address(),
        localNode.nodeId(),
        startId,
        getClusterId(),
        getMembership().isEstablished(),
        historyId,
        registeredIndex,
        publishedClaim);
  }
}

package dev.gtflow.client.cluster;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.RequestException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The servers that a process asks for routes. Main loop only. */
public interface ServerDirectory {
  /** Returns the cluster's present servers in random order; none before the first contact. */
  List<Peer> getServers();

  /** Returns whether the cluster is known to have had a job. */
  boolean isEstablished();

  /** Makes one attempt at the first contact, unless the cluster is known for good. */
  default CompletableFuture<Void> findCluster() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns why the last attempt at the first contact failed, if it did. */
  default Optional<String> findSearchFailure() {
    return Optional.empty();
  }

  /** Returns why waiting for the servers is pointless, if it is. */
  default Optional<RequestException> findPermanentFailure() {
    return Optional.empty();
  }
}

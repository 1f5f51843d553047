package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Change;
import dev.gtflow.control.metadata.Replica;

/** Keeps this node's fault in the metadata equal to the result of its last self-check. */
public final class FaultPublisher {
  private final Replica replica;
  private final CommandClient client;
  private String fault = "";
  private boolean isPublishing;

  public FaultPublisher(Replica replica, CommandClient client) {
    this.replica = replica;
    this.client = client;
    replica.addListener(this::publishFault);
  }

  public void setFault(String newFault) {
    fault = newFault;
    publishFault();
  }

  private void publishFault() {
    String nodeId = replica.getLocalNodeId();
    if (!isPublishing
        && replica.isRegistered()
        && !replica.findNode(nodeId).orElseThrow().fault().equals(fault)) {
      isPublishing = true;
      client
          .submitChange(new Change.SetFault(nodeId, fault))
          .thenRun(
              () -> {
                isPublishing = false;
                publishFault();
              });
    }
  }
}

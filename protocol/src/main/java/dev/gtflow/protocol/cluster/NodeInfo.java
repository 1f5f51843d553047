package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.Objects;
import java.util.Optional;

/**
 * One process of the cluster.
 *
 * @param machine the failure domain
 * @param incarnation identifies the content of a server's journals; changes when data was lost
 * @param startId identifies one run of the process
 * @param fault why the node fails its self-check, or empty
 * @param voterIncarnation identifies the content of a server's Raft store
 */
public record NodeInfo(
    String id,
    String machine,
    NodeRole role,
    Peer address,
    long incarnation,
    long startId,
    NodeState state,
    long pid,
    String dataDirectory,
    String httpUrl,
    @Since(FormatLevel.V2) NodeProfile profile,
    @Since(FormatLevel.V2) String fault,
    @Since(FormatLevel.V2) long voterIncarnation) {
  /** The fault of a run from its registration until its first self-check. */
  public static final String STARTING = "it has not finished starting";

  public NodeInfo {
    // Release 0.1.0 had one incarnation for both stores.
    voterIncarnation = voterIncarnation == 0 ? incarnation : voterIncarnation;
    profile = Objects.requireNonNullElse(profile, NodeProfile.UNKNOWN);
  }

  /** Creates a node with an unknown profile and no fault. */
  public NodeInfo(
      String id,
      String machine,
      NodeRole role,
      Peer address,
      long incarnation,
      long startId,
      NodeState state,
      long pid,
      String dataDirectory,
      String httpUrl) {
    this(
        id,
        machine,
        role,
        address,
        incarnation,
        startId,
        state,
        pid,
        dataDirectory,
        httpUrl,
        NodeProfile.UNKNOWN,
        "",
        incarnation);
  }

  public boolean isRunning() {
    return state != NodeState.DOWN;
  }

  /** Returns where this node serves Kafka producers, if it does. */
  public Optional<Peer> findKafkaAddress() {
    return profile.kafkaPort() == 0
        ? Optional.empty()
        : Optional.of(new Peer(address.host(), profile.kafkaPort()));
  }

  public boolean hasFault() {
    return !fault.isEmpty();
  }

  public NodeInfo withState(NodeState newState) {
    return copyWith(newState, profile, fault);
  }

  public NodeInfo withProfile(NodeProfile newProfile) {
    return copyWith(state, newProfile, fault);
  }

  public NodeInfo withFault(String newFault) {
    return copyWith(state, profile, newFault);
  }

  private NodeInfo copyWith(NodeState newState, NodeProfile newProfile, String newFault) {
    return new NodeInfo(
        id,
        machine,
        role,
        address,
        incarnation,
        startId,
        newState,
        pid,
        dataDirectory,
        httpUrl,
        newProfile,
        newFault,
        voterIncarnation);
  }
}

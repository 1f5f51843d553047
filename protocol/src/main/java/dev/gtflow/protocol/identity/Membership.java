package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's servers at one Raft index. Nodes persist it, and clients keep it in memory.
 *
 * @param clusterId 0 if the cluster is not known or not founded yet
 * @param isEstablished whether the cluster has ever had a job
 * @param leavingServers servers that are being removed, and may still vote and hold shards
 */
public record Membership(
    long clusterId,
    boolean isEstablished,
    long index,
    List<ServerAddress> servers,
    List<ServerAddress> leavingServers) {
  public static final Membership UNKNOWN = new Membership(0, false, 0, List.of(), List.of());

  /**
   * Asks a node for its membership. The lists are omitted unless it is after {@code knownIndex}.
   */
  @MessageType(id = 212, urgent = true, crossesHistories = true)
  public record Query(long knownIndex) implements Message {}

  /** Sent by a server that is being removed to its clients, which may know no other. */
  @MessageType(id = 217)
  public record Update(Membership membership) implements Message {}

  /** Returns the servers, including those that are leaving. */
  public List<ServerAddress> listAllServers() {
    return Stream.concat(servers.stream(), leavingServers.stream()).toList();
  }

  /** Returns the addresses of {@link #listAllServers}. */
  public Set<Peer> listAddresses() {
    return listAllServers().stream()
        .map(ServerAddress::address)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns the response to {@code query}. */
  public Membership answerQuery(Query query) {
    return index > query.knownIndex()
        ? this
        : new Membership(clusterId, isEstablished, 0, List.of(), List.of());
  }

  /** Returns the later of two memberships of one cluster. */
  public Membership mergeWith(Membership other) {
    Membership later = other.index > index ? other : this;
    return new Membership(
        clusterId,
        isEstablished || other.isEstablished,
        later.index,
        later.servers,
        later.leavingServers);
  }
}

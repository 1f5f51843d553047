package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Carries {@link LeaderInput} to the leader, directly or through other servers. */
public final class LeaderChannel {
  /** The longest route has four servers before the leader; the bound ends loops of stale routes. */
  private static final int MAX_HOP_COUNT = 4;

  @MessageType(id = 110, urgent = true)
  record ToLeader(int remainingHopCount, LeaderInput input) implements Message {}

  private final ControlContext context;
  private final Supplier<Optional<Peer>> upstream;
  private final MetadataFollower follower;
  private final RandomGenerator random;

  /**
   * Starts to forward the input of other nodes.
   *
   * @param upstream the next server on the route to the leader; on the leader, itself
   * @param leaderHandler receives the input while this node is the leader
   */
  public LeaderChannel(
      ControlContext context,
      Supplier<Optional<Peer>> upstream,
      MetadataFollower follower,
      Consumer<LeaderInput> leaderHandler) {
    this.context = context;
    this.upstream = upstream;
    this.follower = follower;
    random = context.environment().createRandom();
    Messenger messenger = context.messenger();
    messenger.subscribe(
        ToLeader.class,
        Permission.NODE,
        (sender, message) ->
            upstream
                .get()
                .ifPresent(
                    nextHop -> {
                      if (nextHop.equals(messenger.getLocalPeer())) {
                        leaderHandler.accept(message.input());
                      } else if (message.remainingHopCount() > 0) {
                        messenger.send(
                            nextHop,
                            new ToLeader(message.remainingHopCount() - 1, message.input()));
                      }
                    }));
  }

  /** Sends on the shortest known route. */
  public void sendInput(LeaderInput input) {
    context
        .messenger()
        .send(upstream.get().orElseGet(follower::getSource), new ToLeader(MAX_HOP_COUNT, input));
  }

  /** Sends also through a random server, in case the shortest route loses messages one way. */
  public void resendInput(LeaderInput input) {
    sendInput(input);
    List<Peer> servers =
        context.listOtherRunningServers().stream()
            .map(NodeInfo::address)
            .filter(server -> !upstream.get().equals(Optional.of(server)))
            .toList();
    if (!servers.isEmpty()) {
      context
          .messenger()
          .send(context.choosePeer(servers, random), new ToLeader(MAX_HOP_COUNT, input));
    }
  }
}

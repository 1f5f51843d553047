package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Carries {@link LeaderInput} to the leader, directly or through another server. */
public final class LeaderChannel {
  @MessageType(id = 110, urgent = true)
  record ToLeader(boolean mayRelay, LeaderInput input) implements Message {}

  private final ControlContext context;
  private final Supplier<Optional<Peer>> leaderAddress;
  private final MetadataFollower follower;
  private final RandomGenerator random;

  /** {@code leaderHandler} receives the input while this node is the leader. */
  public LeaderChannel(
      ControlContext context,
      Supplier<Optional<Peer>> leaderAddress,
      MetadataFollower follower,
      Consumer<LeaderInput> leaderHandler) {
    this.context = context;
    this.leaderAddress = leaderAddress;
    this.follower = follower;
    random = context.environment().createRandom();
    Messenger messenger = context.messenger();
    messenger.subscribe(
        ToLeader.class,
        Permission.NODE,
        (sender, message) ->
            leaderAddress
                .get()
                .ifPresent(
                    leader -> {
                      if (leader.equals(messenger.getLocalPeer())) {
                        leaderHandler.accept(message.input());
                      } else if (message.mayRelay()) {
                        messenger.send(leader, new ToLeader(false, message.input()));
                      }
                    }));
  }

  /** Sends on the shortest known route. */
  public void sendInput(LeaderInput input) {
    context
        .messenger()
        .send(leaderAddress.get().orElseGet(follower::getSource), new ToLeader(true, input));
  }

  /** Sends also through a random server, in case the shortest route loses messages one way. */
  public void resendInput(LeaderInput input) {
    sendInput(input);
    List<Peer> servers =
        context.listOtherRunningServers().stream()
            .map(NodeInfo::address)
            .filter(server -> !leaderAddress.get().equals(Optional.of(server)))
            .toList();
    if (!servers.isEmpty()) {
      context.messenger().send(context.choosePeer(servers, random), new ToLeader(true, input));
    }
  }
}

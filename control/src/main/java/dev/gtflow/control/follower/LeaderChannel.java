package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Carries {@link LeaderInput} to the leader, directly or through other servers. */
public final class LeaderChannel {
  /** The longest route has four servers before the leader; the bound ends loops of stale routes. */
  private static final int MAX_HOP_COUNT = 4;

  /** A server forwards periodic reports together, so the leader gets few packets for them. */
  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  record RoutedInput(int remainingHopCount, LeaderInput input) {}

  @MessageType(id = 110, urgent = true)
  record ToLeader(List<RoutedInput> inputs) implements Message {}

  private final ControlContext context;
  private final Supplier<Optional<Peer>> upstream;
  private final MetadataFollower follower;
  private final RandomGenerator random;
  private final Consumer<LeaderInput> leaderHandler;
  private final List<RoutedInput> waitingInputs = new ArrayList<>();
  private Cancellable timer = Cancellable.NONE;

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
    this.leaderHandler = leaderHandler;
    context
        .messenger()
        .subscribe(
            ToLeader.class, Permission.NODE, (sender, message) -> handleInputs(message.inputs()));
  }

  /** Sends on the shortest known route. */
  public void sendInput(LeaderInput input) {
    context.messenger().send(upstream.get().orElseGet(follower::getSource), createMessage(input));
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
      context.messenger().send(context.choosePeer(servers, random), createMessage(input));
    }
  }

  private static ToLeader createMessage(LeaderInput input) {
    return new ToLeader(List.of(new RoutedInput(MAX_HOP_COUNT, input)));
  }

  private void handleInputs(List<RoutedInput> inputs) {
    if (upstream.get().equals(Optional.of(context.messenger().getLocalPeer()))) {
      inputs.forEach(routed -> leaderHandler.accept(routed.input()));
      return;
    }
    boolean wasEmpty = waitingInputs.isEmpty();
    inputs.stream()
        .filter(routed -> routed.remainingHopCount() > 0)
        .forEach(
            routed ->
                waitingInputs.add(new RoutedInput(routed.remainingHopCount() - 1, routed.input())));
    if (!inputs.stream().allMatch(routed -> isPeriodic(routed.input()))) {
      forwardInputs();
    } else if (wasEmpty) {
      timer = context.getLoop().schedule(REPORT_DELAY_NANOS, this::forwardInputs);
    }
  }

  private void forwardInputs() {
    timer.cancel();
    List<RoutedInput> inputs = List.copyOf(waitingInputs);
    waitingInputs.clear();
    if (!inputs.isEmpty()) {
      upstream.get().ifPresent(nextHop -> context.messenger().send(nextHop, new ToLeader(inputs)));
    }
  }

  private static boolean isPeriodic(LeaderInput input) {
    return input instanceof LeaderInput.Load || input instanceof LeaderInput.CommitStall;
  }
}

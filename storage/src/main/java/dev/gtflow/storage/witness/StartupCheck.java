package dev.gtflow.storage.witness;

import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.net.Messenger;
import dev.gtflow.storage.witness.WitnessMessages.QueryPosition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides a starting server's incarnation. A server that has lost anything that it once confirmed
 * must not speak for its former self, so it gets a new one.
 */
public final class StartupCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StartupCheck.class);
  private static final int RANDOM_BIT_COUNT = 32;

  private final Environment environment;
  private final Messenger messenger;
  private final PositionWitness witness;
  private final String nodeId;
  private @Nullable WitnessQuery query;
  private @Nullable ServerPosition seen;
  private Optional<String> dataLoss = Optional.empty();

  public StartupCheck(
      Environment environment, Messenger messenger, PositionWitness witness, String nodeId) {
    this.environment = environment;
    this.messenger = messenger;
    this.witness = witness;
    this.nodeId = nodeId;
  }

  /**
   * Completes with the incarnation, once this server and a quorum of witnesses have persisted it.
   *
   * @param raftPosition negative if the Raft store is corrupt
   * @param damage the damage that the journals found in themselves
   */
  public CompletableFuture<Member> decideIncarnation(
      JournalPositions journals, long raftPosition, Optional<String> damage) {
    witness.findPosition(nodeId).ifPresent(this::recordSeen);
    Optional<Member> identity = witness.findPosition(nodeId).map(ServerPosition::server);
    return askWitnesses(witness.getWitnesses(), Optional.empty())
        .thenCompose(
            witnesses -> {
              dataLoss = damage.or(() -> compareWithWitnesses(identity, journals, raftPosition));
              Member server =
                  dataLoss.isPresent()
                      ? createIncarnation()
                      : identity.orElse(new Member(nodeId, Member.FIRST_INCARNATION));
              dataLoss.ifPresent(cause -> LOG.warn("starting as a new incarnation: {}", cause));
              return claimIncarnation(witnesses, new ServerPosition(server, journals, 0));
            });
  }

  /** Returns what the check is waiting for, while it runs. */
  public Optional<String> findStallCause() {
    return Optional.ofNullable(query)
        .map(running -> witness.findSaveFailure().orElseGet(running::describeProgress));
  }

  /** Returns why this run got a new incarnation, if it did. */
  public Optional<String> findDataLoss() {
    return dataLoss;
  }

  private Optional<String> compareWithWitnesses(
      Optional<Member> identity, JournalPositions journals, long raftPosition) {
    if (raftPosition < 0) {
      return Optional.of("the Raft store is corrupt");
    }
    if (identity.isEmpty() && (!journals.equals(JournalPositions.NONE) || raftPosition > 0)) {
      return Optional.of("the file of server positions is missing or corrupt");
    }
    if (seen == null) {
      return Optional.empty();
    }
    if (identity.isEmpty()) {
      return Optional.of("the disk is empty");
    }
    if (!seen.server().equals(identity.get())) {
      return Optional.of("the disk is old: it belongs to an earlier incarnation");
    }
    ServerPosition stored = new ServerPosition(identity.get(), journals, raftPosition);
    if (!stored.mergeWith(seen).equals(stored)) {
      return Optional.of(
          "the disk is old or truncated: it has %s, but had %s"
              .formatted(stored.describeWrites(), seen.describeWrites()));
    }
    return Optional.empty();
  }

  // The random bits keep incarnations distinct even if no witness of the previous one answered.
  private Member createIncarnation() {
    long previous = seen == null ? 0 : seen.server().incarnation();
    long dataLossCount = (previous >> RANDOM_BIT_COUNT) + 1;
    return new Member(
        nodeId,
        (dataLossCount << RANDOM_BIT_COUNT)
            + environment.createRandom().nextLong(1L << RANDOM_BIT_COUNT));
  }

  private CompletableFuture<Member> claimIncarnation(WitnessSet witnesses, ServerPosition claim) {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    witness.observePosition(claim);
    witness.saveIncarnation(claim.server(), () -> saved.complete(null));
    return saved
        .thenCompose(unused -> askWitnesses(witnesses, Optional.of(claim)))
        .thenApply(
            unused -> {
              query = null;
              return claim.server();
            });
  }

  private CompletableFuture<WitnessSet> askWitnesses(
      WitnessSet witnesses, Optional<ServerPosition> claim) {
    query =
        new WitnessQuery(
            environment.getMainLoop(),
            messenger,
            witnesses,
            new QueryPosition(nodeId, claim),
            this::recordSeen);
    return query.start();
  }

  // Kept apart from the witness's table: persisting a later incarnation there would adopt it.
  private void recordSeen(ServerPosition position) {
    seen = seen == null ? position : seen.mergeWith(position);
  }
}

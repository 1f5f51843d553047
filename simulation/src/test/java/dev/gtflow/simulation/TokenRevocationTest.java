package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.admin.TokenClient;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.GetStatus;
import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.admin.TokenMessages.CreateToken;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When scoped tokens stop being valid, under faults and in virtual time. */
class TokenRevocationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String ACCEPTED = "accepted";
  private static final TokenScope SCOPE =
      new TokenScope(List.of(new Grant(Access.READ, "job", "out")), "", List.of());

  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT),
          (jar, parameters) -> {
            throw new AssertionError("no job is deployed");
          });
  private final TokenClient tokens = cluster.startAdminClient().getTokenClient();
  private final SimulatedNode node = cluster.getNodes().get(2);

  @BeforeEach
  void waitForCluster() {
    simulator.await(cluster.waitUntilServersConnected(), TIMEOUT);
  }

  @Test
  void everyMessageOfAClientHasARule() {
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(node.getNode().listMessagesWithoutRule()).isEmpty();
  }

  @Test
  void isolatedNodeRefusesARevokedTokenWithinFiveSeconds() {
    Principal reader = createToken(Optional.empty());
    assertThat(requestStatus(reader)).isEqualTo(ACCEPTED);
    for (SimulatedNode other : cluster.getNodes().subList(0, 2)) {
      simulator.getNetwork().blockLink(other.getAddress(), node.getAddress());
      simulator.getNetwork().blockLink(node.getAddress(), other.getAddress());
    }

    CompletableFuture<TokenId> revoked = tokens.revokeToken("reader");
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(requestStatus(reader)).isEqualTo(RequestException.UNAVAILABLE);
    simulator.await(revoked, TIMEOUT);
    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(requestStatus(reader)).isEqualTo(RequestException.UNAUTHENTICATED);
  }

  @Test
  void tokenExpires() {
    Principal reader = createToken(Optional.of(Duration.ofSeconds(30)));
    simulator.runFor(Duration.ofSeconds(25));
    assertThat(requestStatus(reader)).isEqualTo(ACCEPTED);

    simulator.runFor(Duration.ofSeconds(6));

    assertThat(requestStatus(reader)).isEqualTo(RequestException.UNAUTHENTICATED);
    assertThat(simulator.await(tokens.listTokens(), TIMEOUT).get(0).hasExpired()).isTrue();
  }

  @Test
  void delayedCreationDoesNotReviveARevokedToken() {
    CreateToken creation =
        new CreateToken(
            "reader", TokenSecret.parse("secret").computeVerifier(), SCOPE, Optional.empty(), 0);
    Principal admin = Principal.of(Permission.ADMIN);
    assertThat(callNode(admin, creation, TokenId.class)).isEqualTo(ACCEPTED);
    assertThat(callNode(admin, creation, TokenId.class)).isEqualTo(ACCEPTED);
    simulator.await(tokens.revokeToken("reader"), TIMEOUT);

    assertThat(callNode(admin, creation, TokenId.class)).isEqualTo(TokenMessages.TOKENS_CHANGED);
    assertThat(simulator.await(tokens.listTokens(), TIMEOUT)).isEmpty();
  }

  @Test
  void tokensOutliveSnapshotsAndARestartOfAllNodes() {
    Principal reader = createToken(Optional.empty());
    for (int index = 0; index < 300; index++) {
      simulator.await(tokens.createToken("other-" + index, SCOPE, Optional.empty()), TIMEOUT);
    }

    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    simulator.runFor(Duration.ofSeconds(30));

    assertThat(requestStatus(reader)).isEqualTo(ACCEPTED);
    assertThat(simulator.await(tokens.listTokens(), TIMEOUT)).hasSize(301);
  }

  private Principal createToken(Optional<Duration> lifetime) {
    TokenId id =
        TokenSecret.parse(simulator.await(tokens.createToken("reader", SCOPE, lifetime), TIMEOUT))
            .id();
    simulator.runFor(Duration.ofSeconds(1));
    return new Principal(Permission.SCOPED, id.name(), id.serial());
  }

  private String requestStatus(Principal principal) {
    return callNode(principal, new GetStatus(), ClusterStatus.class);
  }

  /** Returns {@link #ACCEPTED} or the error code. */
  private String callNode(Principal principal, Message request, Class<? extends Record> type) {
    SimulatedProcess client = simulator.startClient(principal);
    Messenger messenger = new Messenger(client);
    return simulator.await(
        CompletableFuture.supplyAsync(
                () -> messenger.call(node.getAddress(), request, type, SECONDS.toNanos(10)),
                client.getMainLoop())
            .thenCompose(response -> response)
            .handle(
                (response, cause) ->
                    cause == null ? ACCEPTED : RequestException.from(cause).getCode()),
        TIMEOUT);
  }
}

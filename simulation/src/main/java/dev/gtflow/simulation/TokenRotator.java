package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.admin.TokenClient;
import dev.gtflow.protocol.admin.TokenMessages.ListTokens;
import dev.gtflow.protocol.admin.TokenMessages.TokenPage;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Moves a job's clients to a scoped token, and checks that revoked tokens stay refused. */
final class TokenRotator {
  /** The documented time after which no node accepts a revoked token. */
  private static final long REVOCATION_NANOS = SECONDS.toNanos(5);

  private static final int PROBE_COUNT = 20;

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final TokenScope scope;
  private final TokenClient tokens;
  private int tokenCount;

  /** Runs {@code clientReplacer} once new producers and readers get a token with {@code scope}. */
  TokenRotator(
      Simulator simulator, SimulatedCluster cluster, TokenScope scope, Runnable clientReplacer) {
    this.simulator = simulator;
    this.cluster = cluster;
    this.scope = scope;
    tokens = cluster.startAdminClient().getTokenClient();
    createToken(
        principal -> {
          cluster.setDataPrincipal(principal);
          clientReplacer.run();
        });
  }

  /**
   * Creates another token, revokes it after {@code lifetimeNanos}, and then tries it everywhere.
   */
  void createAndRevokeToken(long lifetimeNanos) {
    createToken(principal -> simulator.schedule(lifetimeNanos, () -> revokeToken(principal)));
  }

  private void createToken(Consumer<Principal> action) {
    runAfterCommand(
        tokens.createToken("token-" + tokenCount++, scope, Optional.empty()),
        text -> {
          TokenId id = TokenSecret.parse(text).id();
          action.accept(new Principal(Permission.SCOPED, id.name(), id.serial()));
        });
  }

  private void revokeToken(Principal principal) {
    runAfterCommand(
        tokens.revokeToken(principal.tokenName()),
        id -> {
          SimulatedProcess client = cluster.startClient(principal);
          Messenger messenger = new Messenger(client);
          for (int index = 0; index < PROBE_COUNT; index++) {
            client
                .getMainLoop()
                .schedule(
                    REVOCATION_NANOS + SECONDS.toNanos(index), () -> probeNodes(messenger, id));
          }
        });
  }

  private void probeNodes(Messenger messenger, TokenId id) {
    simulator.recordFeature(Feature.REVOKED_TOKEN.name());
    for (SimulatedNode node : cluster.getNodes()) {
      Futures.onCompletion(
          messenger.call(
              node.getAddress(), new ListTokens("", 0), TokenPage.class, REVOCATION_NANOS),
          (page, failure) -> {
            // No scoped token may list tokens, and even an isolated node would say so.
            if (failure == null
                || RequestException.from(failure).getCode().equals(RequestException.FORBIDDEN)) {
              reportViolation(node + " has accepted the revoked token " + id);
            }
          });
    }
  }

  /** Faults may outlast a command's timeout, which leaves its outcome unknown. */
  private <T> void runAfterCommand(CompletableFuture<T> command, Consumer<T> action) {
    Futures.onCompletion(
        command,
        (result, failure) -> {
          if (failure == null) {
            simulator.schedule(0, () -> action.accept(result));
          } else if (!RequestException.from(failure).getCode().equals(RequestException.TIMEOUT)) {
            reportViolation("a token command has failed: " + failure);
          }
        });
  }

  /** Throws in a separate action, because a future would swallow the violation. */
  private void reportViolation(String message) {
    simulator.schedule(
        0,
        () -> {
          throw new Violation(message);
        });
  }
}

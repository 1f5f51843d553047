package dev.gtflow.server.access;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.ingest.BatchBundle;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.ProduceStatus;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.rpc.MessageAuthorizer;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.runtime.node.NodeServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks each message of a scoped token against the token's present state, and closes the
 * connections of tokens that have become invalid. Main loop only.
 */
public final class ClientAuthorizer implements MessageAuthorizer {
  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  private final NodeServices services;
  private final Authenticator authenticator;
  private final MessagePolicy policy;
  private final AuditLog audit;
  private final Map<Peer, Principal> scopedClients = new LinkedHashMap<>();
  private boolean isReviewScheduled;

  public ClientAuthorizer(
      NodeServices services, Authenticator authenticator, MessagePolicy policy) {
    this.services = services;
    this.authenticator = authenticator;
    this.policy = policy;
    audit = new AuditLog(services.cluster());
    services.messenger().addDisconnectListener((peer, cause, detail) -> scopedClients.remove(peer));
  }

  @Override
  public void authorizeMessage(Peer sender, Principal principal, Message message) {
    if (principal.isScoped()) {
      scopedClients.put(sender, principal);
      scheduleReview();
      checkScope(sender, Caller.of(principal, authenticator), message);
    }
    if (principal.isScoped() || principal.permission().includes(Permission.ADMIN)) {
      audit.recordMessage(principal, message);
    }
  }

  private void checkScope(Peer sender, Caller caller, Message message) {
    try {
      try {
        policy.checkMessage(caller, message);
      } catch (RequestException e) {
        refuseBatches(sender, message, e);
        throw e;
      }
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw caller.createRefusal("malformed batches: " + e.getMessage());
    }
  }

  /** A batch is no request, so only a status can tell its producer. */
  private void refuseBatches(Peer sender, Message message, RequestException cause) {
    List<ProduceBatch> batches =
        message instanceof BatchBundle bundle
            ? bundle.decodeBatches()
            : message instanceof ProduceBatch batch ? List.of(batch) : List.of();
    ProduceStatus.Code code =
        cause.isTransient() ? ProduceStatus.Code.UNAVAILABLE : ProduceStatus.Code.FORBIDDEN;
    batches.forEach(
        batch -> services.messenger().send(sender, ProduceStatus.createRefusal(batch, 0, code)));
  }

  private void scheduleReview() {
    if (!isReviewScheduled && !scopedClients.isEmpty()) {
      isReviewScheduled = true;
      services.getMainLoop().schedule(REVIEW_NANOS, this::closeInvalidConnections);
    }
  }

  private void closeInvalidConnections() {
    isReviewScheduled = false;
    List<Peer> invalid =
        scopedClients.entrySet().stream()
            .filter(client -> !authenticator.isValid(client.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (Peer client : invalid) {
      scopedClients.remove(client);
      services.environment().getNetwork().closeConnection(client, "its token is no longer valid");
    }
    scheduleReview();
  }
}

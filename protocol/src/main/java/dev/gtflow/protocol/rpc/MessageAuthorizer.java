package dev.gtflow.protocol.rpc;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;

/** Sees each message of a client before its handler does. */
@FunctionalInterface
public interface MessageAuthorizer {
  MessageAuthorizer NO_SCOPED_TOKENS =
      (sender, principal, message) -> {
        if (principal.isScoped()) {
          throw new RequestException(RequestException.FORBIDDEN, "scoped tokens are not accepted");
        }
      };

  /** Throws a {@link RequestException} unless {@code principal} may send {@code message}. */
  void authorizeMessage(Peer sender, Principal principal, Message message);
}

package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The address and credentials of a process.
 *
 * @param address where other processes reach this one
 * @param bindAddress where to listen; null for a client
 * @param token proves this process's permission to the nodes that it connects to
 * @param authenticator has the tokens that other processes may use
 * @param tls null for unencrypted connections
 */
public record NetworkSettings(
    Peer address,
    @Nullable Peer bindAddress,
    String token,
    Authenticator authenticator,
    @Nullable TlsSettings tls) {
  /** Creates a node's settings; {@code tokens} must include {@link Permission#NODE}. */
  public static NetworkSettings forNode(
      Peer address, Peer bindAddress, Map<Permission, String> tokens, @Nullable TlsSettings tls) {
    return forNode(address, bindAddress, tokens, Map.of(), tls);
  }

  /** The node also accepts {@code alternateTokens}, so that tokens can be replaced node by node. */
  public static NetworkSettings forNode(
      Peer address,
      Peer bindAddress,
      Map<Permission, String> tokens,
      Map<Permission, String> alternateTokens,
      @Nullable TlsSettings tls) {
    String nodeToken =
        Objects.requireNonNull(tokens.get(Permission.NODE), "tokens has no NODE token");
    Map<String, Permission> accepted = new HashMap<>();
    alternateTokens.forEach((permission, token) -> accepted.put(token, permission));
    tokens.forEach((permission, token) -> accepted.put(token, permission));
    return new NetworkSettings(address, bindAddress, nodeToken, new Authenticator(accepted), tls);
  }

  public static NetworkSettings forClient(String token, @Nullable TlsSettings tls) {
    return new NetworkSettings(
        new Peer("client-" + UUID.randomUUID(), 0), null, token, new Authenticator(Map.of()), tls);
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "NetworkSettings[" + address + "]";
  }
}

package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The address and credentials of a process.
 *
 * @param address where other processes reach this one
 * @param bindAddress where to listen; null for a client
 * @param token proves this process's permission to the nodes that it connects to
 * @param acceptedTokens the tokens that other processes may use
 * @param tls null for unencrypted connections
 */
public record NetworkSettings(
    Peer address,
    @Nullable Peer bindAddress,
    String token,
    Map<Permission, String> acceptedTokens,
    @Nullable TlsSettings tls) {
  /** Creates a node's settings; {@code tokens} must include {@link Permission#NODE}. */
  public static NetworkSettings forNode(
      Peer address, Peer bindAddress, Map<Permission, String> tokens, @Nullable TlsSettings tls) {
    String nodeToken =
        Objects.requireNonNull(tokens.get(Permission.NODE), "tokens has no NODE token");
    return new NetworkSettings(address, bindAddress, nodeToken, new EnumMap<>(tokens), tls);
  }

  public static NetworkSettings forClient(String token, @Nullable TlsSettings tls) {
    return new NetworkSettings(
        new Peer("client-" + UUID.randomUUID(), 0), null, token, Map.of(), tls);
  }

  /** Returns the permission of a bearer token, comparing in constant time. */
  public Optional<Permission> findPermission(String bearerToken) {
    byte[] candidate = bearerToken.getBytes(StandardCharsets.UTF_8);
    return acceptedTokens.entrySet().stream()
        .filter(
            entry ->
                MessageDigest.isEqual(candidate, entry.getValue().getBytes(StandardCharsets.UTF_8)))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "NetworkSettings[" + address + "]";
  }
}

package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Tag;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The first frames of a connection. Each side proves that it knows the token without sending it, so
 * a process that occupies a dead node's port learns nothing and is trusted with nothing.
 *
 * <p>Every step starts with the wire version, so that any later version can refuse this one
 * clearly.
 */
final class Handshake {
  static final int WIRE_VERSION = 4;
  static final int MAX_STEP_BYTES = 1024;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** An authenticated process. {@code instanceId} differs for each run at one address. */
  record Identity(Peer address, long instanceId, Permission permission) {}

  /** The peer or this process refused the connection. */
  static final class RejectedException extends Exception {
    private static final long serialVersionUID = 1;

    RejectedException(String reason) {
      super(reason);
    }
  }

  private sealed interface Step permits Rejection, Hello, Challenge, Proof {}

  @Tag(3)
  private record Rejection(String reason) implements Step {}

  @Tag(1)
  private record Hello(Peer address, long instanceId, int targetPort, Bytes nonce)
      implements Step {}

  @Tag(0)
  private record Challenge(long instanceId, Bytes nonce) implements Step {}

  @Tag(2)
  private record Proof(byte[] mac) implements Step {}

  private final NetworkSettings settings;
  private final long instanceId;
  private final @Nullable Peer target;
  private final Consumer<Bytes> output;
  private @Nullable Hello hello;
  private @Nullable Challenge challenge;

  /** Creates the connecting side, or the accepting side if {@code target} is null. */
  Handshake(
      NetworkSettings settings, long instanceId, @Nullable Peer target, Consumer<Bytes> output) {
    this.settings = settings;
    this.instanceId = instanceId;
    this.target = target;
    this.output = output;
  }

  static long createInstanceId() {
    return RANDOM.nextLong();
  }

  void start() {
    if (target != null) {
      hello = new Hello(settings.address(), instanceId, target.port(), createNonce());
      sendStep(hello);
    }
  }

  /** Returns the peer's identity once it is proven, and null before. */
  @Nullable Identity handleFrame(Bytes frame, boolean mayBeNode) throws RejectedException {
    WireReader reader = new WireReader(frame);
    int version = reader.readInt();
    if (version != WIRE_VERSION) {
      throw reject("wire versions " + version + " and " + WIRE_VERSION + " are incompatible");
    }
    Step step = WireFormat.of(Step.class).read(reader);
    if (step instanceof Rejection rejection) {
      throw new RejectedException(rejection.reason());
    }
    return target == null ? acceptStep(step, mayBeNode) : continueConnecting(step, target);
  }

  private @Nullable Identity continueConnecting(Step step, Peer node) throws RejectedException {
    if (challenge == null && step instanceof Challenge received) {
      challenge = received;
      sendStep(new Proof(computeMac(settings.token(), "connect")));
      return null;
    }
    if (challenge != null && isProof(step, settings.token(), "accept")) {
      return new Identity(node, challenge.instanceId(), Permission.NODE);
    }
    throw reject("the process at " + node + " does not know this cluster's token");
  }

  private @Nullable Identity acceptStep(Step step, boolean mayBeNode) throws RejectedException {
    if (hello == null) {
      // The port is signed too, so a process on another port cannot relay the proof.
      if (!(step instanceof Hello received) || !isLocalPort(received.targetPort())) {
        throw reject("expected a connection to " + settings.address());
      }
      hello = received;
      challenge = new Challenge(instanceId, createNonce());
      sendStep(challenge);
      return null;
    }
    for (Map.Entry<Permission, String> accepted : settings.acceptedTokens().entrySet()) {
      if (isProof(step, accepted.getValue(), "connect")) {
        if (accepted.getKey() == Permission.NODE ? !mayBeNode : !hello.address().isClient()) {
          throw reject("a node needs the node token and, with TLS, a node certificate");
        }
        sendStep(new Proof(computeMac(accepted.getValue(), "accept")));
        return new Identity(hello.address(), hello.instanceId(), accepted.getKey());
      }
    }
    throw reject("the token is not valid for this cluster");
  }

  private boolean isLocalPort(int port) {
    return port == settings.address().port()
        || port == Objects.requireNonNull(settings.bindAddress()).port();
  }

  private boolean isProof(Step step, String token, String side) {
    return step instanceof Proof proof
        && MessageDigest.isEqual(proof.mac(), computeMac(token, side));
  }

  private byte[] computeMac(String token, String side) {
    WireWriter transcript = new WireWriter();
    transcript.writeString(side);
    WireFormat.of(Step.class).write(transcript, Objects.requireNonNull(hello));
    WireFormat.of(Step.class).write(transcript, Objects.requireNonNull(challenge));
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      // The prefix keeps an empty token from being an invalid key.
      mac.init(
          new SecretKeySpec(("gtflow:" + token).getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      return mac.doFinal(transcript.toBytes().toArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM lacks " + MAC_ALGORITHM, e);
    }
  }

  private RejectedException reject(String reason) {
    sendStep(new Rejection(reason));
    return new RejectedException(reason);
  }

  private void sendStep(Step step) {
    WireWriter writer = new WireWriter();
    writer.writeInt(WIRE_VERSION);
    WireFormat.of(Step.class).write(writer, step);
    output.accept(writer.toBytes());
  }

  private static Bytes createNonce() {
    byte[] nonce = new byte[16];
    RANDOM.nextBytes(nonce);
    return Bytes.wrap(nonce);
  }
}

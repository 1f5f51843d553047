package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.auth.Authenticator;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.PeerPolicy;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.DisconnectCause;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.Principal;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Tag;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The first frames of a connection. Each side proves that it knows the token without sending it, so
 * a process that occupies a dead node's port learns no secret and is trusted with nothing. Each
 * side also states its identity, and may refuse the other's. The proofs cover both.
 *
 * <p>Every step starts with the wire version, so that any later version can refuse this one
 * clearly.
 */
final class Handshake {
  static final int WIRE_VERSION = 5;
  private static final int MAX_STEP_BYTES = 4096;
  private static final int MAX_PROBE_STEP_BYTES = 4 << 20;

  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** An authenticated process. {@code instanceId} differs for each run at one address. */
  record Identity(Peer address, long instanceId, Principal principal) {}

  /**
   * The outcome of an authenticated handshake.
   *
   * @param announced the identity that this process stated
   * @param localRefusal why this process refuses the peer
   * @param remoteRefusal why the peer refuses this process
   * @param membership the peer's, if the connection is a probe
   */
  record Result(
      Identity identity,
      ProcessIdentity remote,
      ProcessIdentity announced,
      Optional<Refusal> localRefusal,
      Optional<Refusal> remoteRefusal,
      Optional<Membership> membership) {}

  /** The peer or this process refused the connection. */
  static final class RejectedException extends Exception {
    private static final long serialVersionUID = 1;

    private final DisconnectCause disconnectCause;

    RejectedException(String reason) {
      this(DisconnectCause.REJECTED, reason);
    }

    RejectedException(DisconnectCause disconnectCause, String reason) {
      super(reason);
      this.disconnectCause = disconnectCause;
    }

    DisconnectCause getDisconnectCause() {
      return disconnectCause;
    }
  }

  private sealed interface Step permits Rejection, Hello, Challenge, Proof {}

  @Tag(3)
  private record Rejection(String reason) implements Step {}

  @Tag(1)
  private record Hello(
      ProcessIdentity process,
      long instanceId,
      int targetPort,
      boolean isProbe,
      TokenId token,
      Bytes nonce)
      implements Step {}

  @Tag(0)
  private record Challenge(ProcessIdentity process, long instanceId, Bytes nonce) implements Step {}

  /** The caller's {@code mac} is XORed with its key, which the verifier alone does not give. */
  @Tag(2)
  private record Proof(Admission admission, byte[] mac) implements Step {}

  private record Admission(Optional<Refusal> refusal, Optional<Membership> membership) {}

  private final NetworkSettings settings;
  private final long instanceId;
  private final PeerPolicy policy;
  private final Function<Identity, Optional<Refusal>> addressCheck;
  private final @Nullable PeerSession target;
  private final Consumer<Bytes> output;
  private @Nullable Hello hello;
  private @Nullable Challenge challenge;
  private Optional<Refusal> localRefusal = Optional.empty();

  /**
   * Creates the connecting side, or the accepting side if {@code target} is null.
   *
   * @param addressCheck refuses an authenticated caller whose address another process uses
   */
  Handshake(
      NetworkSettings settings,
      long instanceId,
      PeerPolicy policy,
      Function<Identity, Optional<Refusal>> addressCheck,
      @Nullable PeerSession target,
      Consumer<Bytes> output) {
    this.settings = settings;
    this.policy = policy;
    this.addressCheck = addressCheck;
    this.instanceId = instanceId;
    this.target = target;
    this.output = output;
  }

  static long createInstanceId() {
    return RANDOM.nextLong();
  }

  void start() {
    if (target != null) {
      hello =
          new Hello(
              policy.getLocalIdentity(),
              instanceId,
              target.getPeer().port(),
              target.isProbe(),
              TokenSecret.parse(settings.token()).id(),
              createNonce());
      sendStep(hello);
    }
  }

  boolean isProbedByClient() {
    return target == null
        && hello != null
        && hello.isProbe()
        && hello.process().address().isClient();
  }

  int getMaxStepBytes() {
    return target != null && target.isProbe() ? MAX_PROBE_STEP_BYTES : MAX_STEP_BYTES;
  }

  /** Returns the result once the peer's identity is proven, and null before. */
  @Nullable Result handleFrame(Bytes frame, boolean mayBeNode) throws RejectedException {
    WireReader reader = new WireReader(frame);
    int version = reader.readFixedInt();
    if (version != WIRE_VERSION) {
      String reason = describeVersionMismatch(version);
      // The peer reads the reason only if it comes with the peer's own version.
      sendStep(new Rejection(reason), version);
      throw new RejectedException(
          version < WIRE_VERSION ? DisconnectCause.OUTDATED : DisconnectCause.REJECTED, reason);
    }
    Step step = WireFormat.of(Step.class).read(reader);
    if (step instanceof Rejection rejection) {
      throw new RejectedException(rejection.reason());
    }
    return target == null ? acceptStep(step, mayBeNode) : continueConnecting(step, target);
  }

  private static String describeVersionMismatch(int peerVersion) {
    return ("wire versions %d and %d are incompatible; stop all nodes, install the same gtflow"
            + " release on each, start them, and use that release's client library")
        .formatted(peerVersion, WIRE_VERSION);
  }

  private @Nullable Result continueConnecting(Step step, PeerSession session)
      throws RejectedException {
    Peer node = session.getPeer();
    TokenSecret token = TokenSecret.parse(settings.token());
    if (challenge == null && step instanceof Challenge received) {
      challenge = received;
      localRefusal =
          session.isProbe() ? Optional.empty() : policy.findRefusal(node, received.process());
      Admission admission = new Admission(localRefusal, Optional.empty());
      byte[] mac = computeMac(token.computeVerifier(), "connect", admission);
      sendStep(new Proof(admission, xorBytes(mac, token.computeKey())));
      return null;
    }
    if (challenge != null
        && step instanceof Proof proof
        && MessageDigest.isEqual(
            proof.mac(), computeMac(token.computeVerifier(), "accept", proof.admission()))) {
      return new Result(
          new Identity(node, challenge.instanceId(), Principal.NODE),
          challenge.process(),
          Objects.requireNonNull(hello).process(),
          localRefusal,
          proof.admission().refusal(),
          proof.admission().membership());
    }
    throw reject("the process at " + node + " does not know this cluster's token");
  }

  private @Nullable Result acceptStep(Step step, boolean mayBeNode) throws RejectedException {
    if (hello == null) {
      // The port is signed too, so a process on another port cannot relay the proof.
      if (!(step instanceof Hello received) || !isLocalPort(received.targetPort())) {
        throw reject("expected a connection to " + settings.address());
      }
      hello = received;
      challenge = new Challenge(policy.getLocalIdentity(), instanceId, createNonce());
      sendStep(challenge);
      return null;
    }
    for (Authenticator.Candidate candidate : listCandidates(hello.token())) {
      if (step instanceof Proof proof && provesKey(proof, candidate.verifier())) {
        if (candidate.principal().permission() == Permission.NODE
            ? !mayBeNode
            : !hello.process().address().isClient()) {
          throw reject("a node needs the node token and, with TLS, a node certificate");
        }
        return answerProof(hello, proof, candidate.principal(), candidate.verifier());
      }
    }
    throw reject(Authenticator.INVALID_TOKEN_MESSAGE);
  }

  /** A node that cannot tell closes the connection without a rejection, so the caller retries. */
  private List<Authenticator.Candidate> listCandidates(TokenId id) throws RejectedException {
    try {
      return settings.authenticator().listCandidates(id);
    } catch (RequestException e) {
      throw new RejectedException(DisconnectCause.CLOSED, e.getMessage());
    }
  }

  /** Returns null for a probe, whose caller closes the connection. */
  private @Nullable Result answerProof(
      Hello caller, Proof proof, Principal principal, Bytes verifier) {
    if (caller.isProbe()) {
      sendProof(verifier, new Admission(Optional.empty(), Optional.of(policy.getMembership())));
      return null;
    }
    ProcessIdentity remote = caller.process();
    Identity identity = new Identity(remote.address(), caller.instanceId(), principal);
    localRefusal =
        policy.findRefusal(remote.address(), remote).or(() -> addressCheck.apply(identity));
    sendProof(verifier, new Admission(localRefusal, Optional.empty()));
    return new Result(
        identity,
        remote,
        Objects.requireNonNull(challenge).process(),
        localRefusal,
        proof.admission().refusal(),
        Optional.empty());
  }

  private void sendProof(Bytes verifier, Admission admission) {
    sendStep(new Proof(admission, computeMac(verifier, "accept", admission)));
  }

  private boolean isLocalPort(int port) {
    return port == settings.address().port()
        || port == Objects.requireNonNull(settings.bindAddress()).port();
  }

  private boolean provesKey(Proof proof, Bytes verifier) {
    byte[] mac = computeMac(verifier, "connect", proof.admission());
    return proof.mac().length == mac.length
        && TokenSecret.matchesVerifier(xorBytes(mac, proof.mac()), verifier);
  }

  private static byte[] xorBytes(byte[] left, byte[] right) {
    byte[] result = new byte[left.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = (byte) (left[index] ^ right[index]);
    }
    return result;
  }

  private byte[] computeMac(Bytes verifier, String side, Admission admission) {
    WireWriter transcript = new WireWriter();
    transcript.writeString(side);
    WireFormat.of(Admission.class).write(transcript, admission);
    WireFormat.of(Step.class).write(transcript, Objects.requireNonNull(hello));
    WireFormat.of(Step.class).write(transcript, Objects.requireNonNull(challenge));
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(verifier.toArray(), MAC_ALGORITHM));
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
    sendStep(step, WIRE_VERSION);
  }

  private void sendStep(Step step, int version) {
    WireWriter writer = new WireWriter();
    writer.writeFixedInt(version);
    WireFormat.of(Step.class).write(writer, step);
    output.accept(writer.toBytes());
  }

  private static Bytes createNonce() {
    byte[] nonce = new byte[16];
    RANDOM.nextBytes(nonce);
    return Bytes.wrap(nonce);
  }
}

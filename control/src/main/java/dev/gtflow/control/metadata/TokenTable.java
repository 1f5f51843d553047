package dev.gtflow.control.metadata;

import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.auth.ScopedToken;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.wire.WireFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The scoped tokens. It is immutable, so that other threads and the leader's drafts can share it,
 * and a change copies only one bucket.
 */
public final class TokenTable {
  private static final int BUCKET_COUNT = 256;

  /** A snapshot of the metadata must fit in one frame. */
  private static final long MAX_ENCODED_BYTES = 12 << 20;

  private static final WireFormat<ScopedToken> FORMAT = WireFormat.of(ScopedToken.class);

  record Snapshot(List<ScopedToken> tokens, long lastSerial, long revocationCount) {
    static final Snapshot EMPTY = new Snapshot(List.of(), 0, 0);
  }

  /** The result of a change. */
  record Update(TokenTable table, Outcome outcome) {}

  private final List<Map<String, ScopedToken>> buckets;
  private final long lastSerial;
  private final long revocationCount;
  private final long encodedBytes;

  private TokenTable(
      List<Map<String, ScopedToken>> buckets,
      long lastSerial,
      long revocationCount,
      long encodedBytes) {
    this.buckets = buckets;
    this.lastSerial = lastSerial;
    this.revocationCount = revocationCount;
    this.encodedBytes = encodedBytes;
  }

  static TokenTable of(Snapshot snapshot) {
    List<Map<String, ScopedToken>> buckets = new ArrayList<>();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      buckets.add(new HashMap<>());
    }
    long encodedBytes = 0;
    for (ScopedToken token : snapshot.tokens()) {
      buckets.get(computeBucketIndex(token.name())).put(token.name(), token);
      encodedBytes += FORMAT.encode(token).length();
    }
    return new TokenTable(
        Collections.unmodifiableList(buckets),
        snapshot.lastSerial(),
        snapshot.revocationCount(),
        encodedBytes);
  }

  Snapshot toSnapshot() {
    return new Snapshot(streamTokens().toList(), lastSerial, revocationCount);
  }

  public Stream<ScopedToken> streamTokens() {
    return buckets.stream().flatMap(bucket -> bucket.values().stream());
  }

  public Optional<ScopedToken> findToken(String name) {
    return Optional.ofNullable(buckets.get(computeBucketIndex(name)).get(name));
  }

  public Optional<ScopedToken> findToken(TokenId id) {
    return findToken(id.name()).filter(token -> token.serial() == id.serial());
  }

  public long getLastSerial() {
    return lastSerial;
  }

  public long getRevocationCount() {
    return revocationCount;
  }

  Update createToken(Change.CreateToken change) {
    ScopedToken token = change.token().withSerial(lastSerial + 1);
    Optional<ScopedToken> existing = findToken(token.name());
    long newBytes = encodedBytes + FORMAT.encode(token).length();
    if (existing.isPresent()) {
      return existing.get().verifier().equals(token.verifier())
          ? new Update(this, Outcome.SUCCESS)
          : refuseChange(
              TokenMessages.TOKEN_CONFLICT,
              "token \"" + token.name() + "\" already exists; revoke it, or choose another name");
    } else if (change.revocationCount() != revocationCount) {
      return refuseChange(TokenMessages.TOKENS_CHANGED, "a token was revoked meanwhile");
    } else if (newBytes > MAX_ENCODED_BYTES) {
      return refuseChange(
          TokenMessages.TOKEN_CONFLICT,
          "all tokens together may take %d bytes; revoke unused or expired ones"
              .formatted(MAX_ENCODED_BYTES));
    }
    List<Map<String, ScopedToken>> newBuckets = copyBucketOf(token.name());
    newBuckets.get(computeBucketIndex(token.name())).put(token.name(), token);
    return new Update(
        new TokenTable(newBuckets, token.serial(), revocationCount, newBytes), Outcome.SUCCESS);
  }

  TokenTable revokeToken(TokenId id) {
    Optional<ScopedToken> token = findToken(id);
    if (token.isEmpty()) {
      return this;
    }
    List<Map<String, ScopedToken>> newBuckets = copyBucketOf(id.name());
    newBuckets.get(computeBucketIndex(id.name())).remove(id.name());
    return new TokenTable(
        newBuckets,
        lastSerial,
        revocationCount + 1,
        encodedBytes - FORMAT.encode(token.get()).length());
  }

  private Update refuseChange(String errorCode, String message) {
    return new Update(this, Outcome.createFailure(errorCode, message));
  }

  private List<Map<String, ScopedToken>> copyBucketOf(String name) {
    List<Map<String, ScopedToken>> copy = new ArrayList<>(buckets);
    int index = computeBucketIndex(name);
    copy.set(index, new HashMap<>(buckets.get(index)));
    return copy;
  }

  /** A map indexes by the low bits of the same hash, so the bucket takes mixed high ones. */
  private static int computeBucketIndex(String name) {
    return ((name.hashCode() * 0x9E3779B9) >>> 16) % BUCKET_COUNT;
  }
}

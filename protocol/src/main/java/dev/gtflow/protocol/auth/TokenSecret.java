package dev.gtflow.protocol.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.protocol.wire.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A token as its holder has it. As in SCRAM (RFC 5802), the holder proves that it has the key,
 * which is a hash of the secret, and nodes need only the verifier, which is a hash of the key.
 * Secrets are random, so the hash needs neither a salt nor iterations.
 */
public record TokenSecret(TokenId id, String secret) {
  private static final int SECRET_BYTES = 24;

  /** Half of SHA-256 resists preimages, and halves the metadata of many tokens. */
  private static final int VERIFIER_BYTES = 16;

  private static final Pattern SCOPED_TEXT =
      Pattern.compile("gtflow\\.([1-9][0-9]{0,17})\\.(.{1,128})\\.([0-9a-f]{48})");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Takes any text that is no scoped token for a configured one. */
  public static TokenSecret parse(String text) {
    Matcher scoped = SCOPED_TEXT.matcher(text);
    return scoped.matches()
        ? new TokenSecret(
            new TokenId(scoped.group(2), Long.parseLong(scoped.group(1))), scoped.group(3))
        : new TokenSecret(TokenId.CONFIGURED, text);
  }

  public static String generateSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static Bytes deriveVerifier(byte[] key) {
    return Bytes.wrap(Arrays.copyOf(computeHash(key), VERIFIER_BYTES));
  }

  /** Compares in constant time. */
  public static boolean matchesVerifier(byte[] key, Bytes verifier) {
    return MessageDigest.isEqual(deriveVerifier(key).toArray(), verifier.toArray());
  }

  public byte[] computeKey() {
    return computeHash(secret.getBytes(UTF_8));
  }

  public Bytes computeVerifier() {
    return deriveVerifier(computeKey());
  }

  /** Returns the text of a scoped token. */
  public String formatText() {
    return "gtflow." + id.serial() + "." + id.name() + "." + secret;
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "TokenSecret[" + id + "]";
  }

  private static byte[] computeHash(byte[] input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks SHA-256", e);
    }
  }
}

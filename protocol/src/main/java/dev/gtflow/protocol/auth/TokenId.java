package dev.gtflow.protocol.auth;

/** The part of a token that is not secret. */
public record TokenId(String name, long serial) {
  /** Stands for any of the tokens in a node's configuration. */
  public static final TokenId CONFIGURED = new TokenId("", 0);
}

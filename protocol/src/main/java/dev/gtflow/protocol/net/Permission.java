package dev.gtflow.protocol.net;

/** What the token of a connection allows, or what a message handler requires. */
public enum Permission {
  /** A cluster member; includes every other permission. */
  NODE,
  /** Deploys and manages jobs; includes {@link #PRODUCE} and {@link #READ}. */
  ADMIN,
  PRODUCE,
  READ,
  /** Only what the scope of one token allows; never a requirement. */
  SCOPED,

  /** As a requirement: any valid token. */
  ANY;

  public boolean includes(Permission required) {
    return this == required
        || this == NODE
        || required == ANY
        || (this == ADMIN && required != NODE);
  }
}

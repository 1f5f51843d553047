package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Peer;

/** Why a process does not talk to another one, although their credentials are valid. */
public record Refusal(Kind kind, String reason) {
  /** What is wrong with the refused process. */
  public enum Kind {
    /** It answers at an address at which the caller expects another node. */
    WRONG_NODE,
    FOREIGN_CLUSTER,
    /** Another process has taken over its node, or its disk lacks confirmed writes. */
    SUPERSEDED,
    /** Another process is connected under its address. The address is being probed. */
    ADDRESS_IN_USE,
    /** Another process answers at its address. */
    DUPLICATE
  }

  public static Refusal createDuplicate(Peer address) {
    return new Refusal(Kind.DUPLICATE, "another process answers at its address " + address);
  }
}

package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;

/**
 * A request that may take long. A node answers within a second with {@link Progress}, and the
 * client repeats the request until it is complete, so that it can tell a slow operation from a
 * failed node. Any node can continue an operation that another began.
 */
public interface Operation extends Message {
  /**
   * The response to an operation.
   *
   * @param hasAdvanced whether work that grows with the state has advanced, which restarts the
   *     client's timeout
   */
  record Progress(boolean isComplete, @Since(FormatLevel.V4) boolean hasAdvanced) {}

  /** Returns a random number that identifies the repeats of one request. */
  long operationId();
}

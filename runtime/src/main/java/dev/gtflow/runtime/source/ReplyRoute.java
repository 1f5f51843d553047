package dev.gtflow.runtime.source;

import dev.gtflow.protocol.net.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The path by which a batch arrived, and its statuses return.
 *
 * @param proxy the node to which the producer sent it in a bundle, or null if it came by itself
 */
record ReplyRoute(Peer producer, @Nullable Peer proxy) {}

package dev.gtflow.client.producer;

import dev.gtflow.client.route.RouteWatcher;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The parameters of a {@link PartitioningProducer}.
 *
 * @param start the records that earlier instances sent and this one will not repeat
 * @param startCheck throws if {@code start} does not belong to the job that the routes describe
 */
public record ProducerSettings(
    Optional<String> producerId,
    SequencePrefix start,
    Consumer<RouteWatcher> startCheck,
    Optional<Duration> linger,
    long bufferBytes,
    LongConsumer acknowledgmentListener,
    boolean isCompressed,
    boolean hasOwnSequences) {
  public static final long DEFAULT_BUFFER_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4);
}

package dev.gtflow.control.failure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/**
 * Tests, without risking a task, whether a node that was slow can exchange data at a given rate.
 */
public final class BandwidthTester {
  private static final long DURATION_NANOS = SECONDS.toNanos(1);
  private static final int STREAM_COUNT = 4;

  private static final long PING_NANOS = MILLISECONDS.toNanos(500);
  private static final long PING_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(LoadReporter.NOTICEABLE_DELAY_MILLIS);

  private static final int MAX_CHUNK_BYTES = 1 << 20;

  @MessageType(id = 150, urgent = true)
  record TestBandwidth(Peer peer, long bytesPerSecond) implements Message {}

  record TestPassed() {}

  @MessageType(id = 151)
  record ReadPadding(int byteCount, Bytes padding) implements Message {}

  record Padding(Bytes bytes) {}

  private final ControlContext context;

  public BandwidthTester(ControlContext context) {
    this.context = context;
  }

  public void start() {
    context
        .messenger()
        .serve(
            TestBandwidth.class,
            Permission.NODE,
            (leader, request) ->
                pingUntil(request.peer(), context.getLoop().nowNanos() + PING_NANOS)
                    .thenCompose(done -> transferData(request)));
    context
        .messenger()
        .serve(
            ReadPadding.class,
            Permission.NODE,
            (peer, request) ->
                CompletableFuture.completedFuture(new Padding(createPadding(request.byteCount()))));
  }

  /**
   * Returns whether {@code node} receives at {@code bytesPerSecond} from {@code peer}, and sends at
   * half that.
   */
  public static CompletableFuture<Boolean> testNode(
      ControlContext context, NodeInfo node, NodeInfo peer, long bytesPerSecond) {
    return context
        .messenger()
        .call(
            node.address(),
            new TestBandwidth(peer.address(), bytesPerSecond),
            TestPassed.class,
            2 * DURATION_NANOS)
        .handle((passed, failure) -> failure == null);
  }

  /** Bulk transfers recover quickly from lost packets. Single messages, such as commits, do not. */
  private CompletableFuture<Void> pingUntil(Peer peer, long endNanos) {
    if (context.getLoop().nowNanos() >= endNanos) {
      return CompletableFuture.completedFuture(null);
    }
    boolean isConnected = context.messenger().getLastReceiveNanos(peer) != Network.NEVER;
    return context
        .messenger()
        .call(
            peer,
            new ReadPadding(0, Bytes.EMPTY),
            Padding.class,
            isConnected ? PING_TIMEOUT_NANOS : DURATION_NANOS)
        .thenCompose(response -> pingUntil(peer, endNanos));
  }

  private CompletableFuture<TestPassed> transferData(TestBandwidth request) {
    long deadlineNanos = context.getLoop().nowNanos() + DURATION_NANOS;
    long streamBytes = request.bytesPerSecond() / STREAM_COUNT;
    long roundCount = streamBytes / MAX_CHUNK_BYTES + 1;
    int chunkBytes = (int) (streamBytes / roundCount);
    ReadPadding read = new ReadPadding(chunkBytes, createPadding(chunkBytes / 2));
    CompletableFuture<?>[] streams = new CompletableFuture<?>[STREAM_COUNT];
    for (int index = 0; index < STREAM_COUNT; index++) {
      streams[index] = CompletableFuture.completedFuture(null);
      for (long round = 0; round < roundCount; round++) {
        streams[index] =
            streams[index].thenCompose(
                previous ->
                    context
                        .messenger()
                        .call(
                            request.peer(),
                            read,
                            Padding.class,
                            Math.max(0, deadlineNanos - context.getLoop().nowNanos())));
      }
    }
    return CompletableFuture.allOf(streams).thenApply(done -> new TestPassed());
  }

  private static Bytes createPadding(int byteCount) {
    return Bytes.wrap(new byte[Math.min(byteCount, MAX_CHUNK_BYTES)]);
  }
}

package dev.gtflow.client;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Queries the committed state of one stage. Thread-safe; concurrent calls share requests, so a
 * process should share one reader. It holds no resources.
 *
 * <p>A key is given as text, or as JSON if it is composite. Calls fail with a {@link
 * RequestException}, whose code is {@code overloaded}, {@code state_too_large}, {@code
 * invalid_request}, {@code unknown_job}, {@code task_not_processing}, {@code forbidden} or, after
 * 10 s of retries, {@code timeout}.
 */
public final class StateReader {
  private final LoopBridge bridge;
  private final EventLoop loop;
  private final AsyncStateReader reader;

  StateReader(LoopBridge bridge, EventLoop loop, AsyncStateReader reader) {
    this.bridge = bridge;
    this.loop = loop;
    this.reader = reader;
  }

  /** Returns a state that reflects at least all that was committed before this call. */
  public KeyState readState(String key) {
    return bridge.await(loop, () -> reader.readState(key));
  }

  /** Reads up to 10,000 keys with 16 MiB of state, in their order. They are not one snapshot. */
  public List<KeyState> readStates(List<String> keys) {
    List<String> copy = List.copyOf(keys);
    return bridge.await(loop, () -> reader.readStates(copy));
  }

  /** Like {@link #readState}. It completes on the client's thread, which must not be blocked. */
  public CompletableFuture<KeyState> readStateAsync(String key) {
    return bridge.submit(loop, () -> reader.readState(key));
  }

  /** Like {@link #readStates}. It completes on the client's thread, which must not be blocked. */
  public CompletableFuture<List<KeyState>> readStatesAsync(List<String> keys) {
    List<String> copy = List.copyOf(keys);
    return bridge.submit(loop, () -> reader.readStates(copy));
  }
}

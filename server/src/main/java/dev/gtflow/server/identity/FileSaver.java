package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the latest value of some state on a disk loop, one write at a time. Main loop only. */
final class FileSaver<T> {
  private static final Logger LOG = LoggerFactory.getLogger(FileSaver.class);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /** Writes the whole value, so that a retry is safe even after a failed sync. */
  interface ValueWriter<T> {
    void writeValue(T value) throws IOException;
  }

  private final EventLoop loop;
  private final Executor diskLoop;
  private final String description;
  private final Supplier<T> state;
  private final ValueWriter<T> writer;
  private @Nullable CompletableFuture<Void> nextSave;
  private boolean isWriting;
  private Optional<String> failure = Optional.empty();

  FileSaver(
      EventLoop loop,
      Executor diskLoop,
      String description,
      Supplier<T> state,
      ValueWriter<T> writer) {
    this.loop = loop;
    this.diskLoop = diskLoop;
    this.description = description;
    this.state = state;
    this.writer = writer;
  }

  /** Completes once the present state, or a later one, is durable. Failed writes are repeated. */
  CompletableFuture<Void> saveState() {
    CompletableFuture<Void> result = nextSave == null ? new CompletableFuture<>() : nextSave;
    nextSave = result;
    startNextSave();
    return result;
  }

  Optional<String> findFailure() {
    return failure;
  }

  private void startNextSave() {
    if (!isWriting && nextSave != null) {
      isWriting = true;
      writeState(nextSave);
      nextSave = null;
    }
  }

  private void writeState(CompletableFuture<Void> result) {
    T value = state.get();
    diskLoop.execute(
        () -> {
          try {
            writer.writeValue(value);
            loop.execute(() -> completeSave(result));
          } catch (IOException e) {
            loop.execute(() -> retrySave(result, e));
          }
        });
  }

  private void completeSave(CompletableFuture<Void> result) {
    isWriting = false;
    failure = Optional.empty();
    result.complete(null);
    startNextSave();
  }

  private void retrySave(CompletableFuture<Void> result, IOException cause) {
    String message = "cannot save " + description + ": " + cause.getMessage();
    if (failure.isEmpty()) {
      LOG.warn("{}", message);
    }
    failure = Optional.of(message);
    loop.schedule(RETRY_NANOS, () -> writeState(result));
  }
}

package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.EventLoop;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking operations on {@code loop}, and their callbacks on {@code mainLoop}, in order. */
record DiskLoop(EventLoop loop, EventLoop mainLoop) {
  /** A blocking operation. */
  interface Operation<T> {
    T run() throws IOException;
  }

  <T> void submit(Operation<T> operation, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    loop.execute(
        () -> {
          try {
            T result = operation.run();
            mainLoop.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            mainLoop.execute(() -> onFailure.accept(e));
          }
        });
  }

  <T> void submit(Supplier<T> operation, Consumer<T> onSuccess) {
    loop.execute(
        () -> {
          T result = operation.get();
          mainLoop.execute(() -> onSuccess.accept(result));
        });
  }
}

package dev.gtflow.runtime.run.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Blocks a task until a read has completed. */
public interface ReadWaiter {
  /** Returns once {@code read}, which other loops complete, is done. It may throw to cancel. */
  void await(CompletableFuture<?> read);

  /** Runs a read that blocks on the disk. Its argument has the task replaced, if the disk hangs. */
  default <T> T runRead(Function<Runnable, T> read) {
    return read.apply(() -> {});
  }

  /** Runs work that moves keys between memory and the runs, whose time is not that of job code. */
  default void runTransfer(Runnable transfer) {
    transfer.run();
  }
}

package dev.gtflow.runtime.run;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.storage.Log;
import java.util.concurrent.CompletableFuture;

/** Opens the logs of one epoch of a task, and closes them when that ends. Main loop only. */
public interface LogOpener {
  /** It is called at most once for each log. */
  CompletableFuture<Log> openLog(LogId id);

  CompletableFuture<Boolean> hasLog(LogId id);

  /** Returns the most members that a new segment may have. */
  int getMaxStripeWidth();
}

package dev.gtflow.runtime.run;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.run.compaction.RunSettings;
import dev.gtflow.runtime.run.read.ReadWaiter;
import dev.gtflow.storage.Log;
import dev.gtflow.storage.RangeReader;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * What one store needs from its task.
 *
 * @param random used only on {@code loop}
 * @param onChange runs on {@code loop} when a new manifest is available, or a backlog may have
 *     ended
 */
public record RunContext(
    TaskId task,
    EventLoop loop,
    RandomGenerator random,
    RunSettings settings,
    RunServices services,
    LogOpener logs,
    ReadWaiter waiter,
    Runnable onChange) {

  /**
   * Returns a context in which all runs stay inline, so that a store needs neither logs nor
   * threads. Merges run as actions of {@code loop}.
   */
  public static RunContext inMemory(EventLoop loop, RunSettings settings, Runnable onChange) {
    RangeReader reader =
        (ranges, isVerified, isCancelled, callback) -> {
          throw new IllegalStateException("a store in memory cannot read " + ranges.get(0).log());
        };
    LogOpener logs =
        new LogOpener() {
          @Override
          public CompletableFuture<Log> openLog(LogId id) {
            throw new IllegalStateException("a store in memory cannot open " + id);
          }

          @Override
          public CompletableFuture<Boolean> hasLog(LogId id) {
            return CompletableFuture.completedFuture(false);
          }

          @Override
          public int getMaxStripeWidth() {
            return 1;
          }
        };
    return new RunContext(
        new TaskId(0, 0, 0),
        loop,
        new SplittableRandom(0),
        settings.withInlineBytes(Long.MAX_VALUE),
        new RunServices(loop, name -> loop, reader, Long.MAX_VALUE, Long.MAX_VALUE),
        logs,
        CompletableFuture::join,
        onChange);
  }
}

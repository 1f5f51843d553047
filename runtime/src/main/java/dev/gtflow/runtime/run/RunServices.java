package dev.gtflow.runtime.run;

import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.run.compaction.CompactionPool;
import dev.gtflow.runtime.run.read.PageCache;
import dev.gtflow.runtime.run.read.RunFetcher;
import dev.gtflow.storage.RangeReader;
import java.util.function.Function;

/** What the stores of one node share. Thread-safe. */
public record RunServices(
    EventLoop mainLoop, RunFetcher fetcher, PageCache pageCache, CompactionPool compactions) {

  public RunServices(Environment environment, RangeReader reader, long pageCacheBytes) {
    this(
        environment.getMainLoop(),
        environment::createLoop,
        reader,
        pageCacheBytes,
        environment.getMemoryBudget().getLimitBytes());
  }

  /** {@code reader} is called on {@code mainLoop}. */
  public RunServices(
      EventLoop mainLoop,
      Function<String, EventLoop> loopFactory,
      RangeReader reader,
      long pageCacheBytes,
      long bufferBudgetBytes) {
    this(
        mainLoop,
        new RunFetcher(mainLoop, reader),
        new PageCache(pageCacheBytes),
        new CompactionPool(loopFactory, bufferBudgetBytes));
  }
}

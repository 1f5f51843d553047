package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.ArrayDeque;

/** Runs actions on the caller's thread before the outermost call returns. Its time stands still. */
final class DirectLoop implements EventLoop {
  private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
  private boolean isRunning;

  @Override
  public void execute(Runnable action) {
    actions.add(action);
    if (!isRunning) {
      isRunning = true;
      while (!actions.isEmpty()) {
        actions.remove().run();
      }
      isRunning = false;
    }
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    return Cancellable.NONE;
  }

  @Override
  public void checkCurrentThread() {}

  @Override
  public void close() {}
}

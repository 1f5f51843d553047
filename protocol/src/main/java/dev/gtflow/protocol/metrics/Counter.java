package dev.gtflow.protocol.metrics;

import java.util.concurrent.atomic.AtomicLong;

/** A total that only rises. Thread-safe. */
public final class Counter {
  private final AtomicLong total = new AtomicLong();

  public void increment() {
    add(1);
  }

  public void add(long amount) {
    total.addAndGet(amount);
  }

  public long get() {
    return total.get();
  }
}

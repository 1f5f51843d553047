package dev.gtflow.runtime.chain;

/** A buffer that pauses the inputs and callbacks that can reach it while it is full. */
public interface Bounded {
  /** Returns false while the buffer is full. Records that still arrive are kept. */
  boolean hasCapacity();
}

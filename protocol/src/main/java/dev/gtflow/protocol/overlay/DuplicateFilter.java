package dev.gtflow.protocol.overlay;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.function.LongPredicate;

/**
 * Numbers the frames for each target, and recognizes a second copy of a recent frame. This only
 * saves work: an older copy passes, since every protocol tolerates duplicates.
 */
final class DuplicateFilter {
  private static final class Numbers {
    long lastSent;
    long highestReceived;

    /** Bit {@code i} is set if frame {@code highestReceived - i} has arrived. */
    long receivedMask;

    Numbers(long lastSent) {
      this.lastSent = lastSent;
    }
  }

  private final LongObjectMap<Numbers> numbersByStartId = new LongObjectHashMap<>();

  /** A process that was forgotten may return, and still knows the numbers that it has seen. */
  private long highestSent;

  long takeNumber(long targetStartId) {
    long number = ++getNumbers(targetStartId).lastSent;
    highestSent = Math.max(highestSent, number);
    return number;
  }

  /** Returns false if the frame has arrived before. */
  boolean admitFrame(long originStartId, long number) {
    Numbers numbers = getNumbers(originStartId);
    long age = numbers.highestReceived - number;
    if (age < 0) {
      numbers.receivedMask = (-age < Long.SIZE ? numbers.receivedMask << -age : 0) | 1;
      numbers.highestReceived = number;
      return true;
    }
    long bit = age < Long.SIZE ? 1L << age : 0;
    boolean isNew = (numbers.receivedMask & bit) == 0;
    numbers.receivedMask |= bit;
    return isNew;
  }

  void forgetProcesses(LongPredicate hasEnded) {
    numbersByStartId.keySet().removeIf(hasEnded::test);
  }

  private Numbers getNumbers(long startId) {
    Numbers numbers = numbersByStartId.get(startId);
    if (numbers == null) {
      numbers = new Numbers(highestSent);
      numbersByStartId.put(startId, numbers);
    }
    return numbers;
  }
}

package dev.gtflow.testkit;

import dev.gtflow.api.internal.graph.Delivery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Records on their way to one task. Delivery takes every liberty that their type permits. */
final class RecordQueue {
  private final SplittableRandom random;
  private final boolean isOrdered;
  private final Delivery delivery;
  private final Consumer<byte[]> receiver;

  /** The delivered records, followed by the pending ones. */
  private final List<byte[]> records = new ArrayList<>();

  private int deliveredCount;

  RecordQueue(
      SplittableRandom random, boolean isOrdered, Delivery delivery, Consumer<byte[]> receiver) {
    this.random = random;
    this.isOrdered = isOrdered;
    this.delivery = delivery;
    this.receiver = receiver;
  }

  void add(byte[] record) {
    records.add(record);
  }

  int getPendingCount() {
    return records.size() - deliveredCount;
  }

  /** Delivers one pending record, or all, so that backlogs form downstream and can be shuffled. */
  void deliverRecords() {
    for (int count = random.nextBoolean() ? 1 : getPendingCount(); count > 0; count--) {
      if (!isOrdered) {
        Collections.swap(records, deliveredCount, random.nextInt(deliveredCount, records.size()));
      }
      receiver.accept(records.get(deliveredCount++));
      while (delivery == Delivery.AT_LEAST_ONCE && random.nextInt(3) == 0) {
        receiver.accept(records.get(random.nextInt(deliveredCount)));
      }
    }
  }
}

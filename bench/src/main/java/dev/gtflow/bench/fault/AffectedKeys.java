package dev.gtflow.bench.fault;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.range.HashRange;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Tells whether a record's truck or customer belongs to one of some tasks. */
final class AffectedKeys implements Predicate<OutputRecord> {
  /** The job's shuffle routes by an optional key. Its jar is not on this class path. */
  private static final Codec<Optional<String>> SHUFFLED_KEY_CODEC =
      Codecs.ofOptional(Codecs.STRING);

  private record FailedTask(boolean isKeyedByCustomer, boolean isShuffled, HashRange range) {
    boolean ownsKey(String key) {
      byte[] bytes =
          isShuffled ? SHUFFLED_KEY_CODEC.encode(Optional.of(key)) : Codecs.STRING.encode(key);
      return range.containsHash(Partitioner.computeRoutingHash(bytes, 0, bytes.length));
    }
  }

  private final List<FailedTask> failedTasks;

  AffectedKeys(Collection<TaskSummary> tasks) {
    failedTasks = tasks.stream().map(AffectedKeys::describeTask).distinct().toList();
  }

  @Override
  public boolean test(OutputRecord record) {
    for (FailedTask task : failedTasks) {
      if (task.isKeyedByCustomer()
          ? record instanceof OutputRecord.BillingLine line && task.ownsKey(line.customerId())
          : task.ownsKey(record.truckId())) {
        return true;
      }
    }
    return false;
  }

  private static FailedTask describeTask(TaskSummary task) {
    boolean isKeyedByCustomer =
        task.stages().contains("ledger") || task.stages().contains("billing");
    boolean isShuffled = task.stages().contains("merge-events");
    return new FailedTask(isKeyedByCustomer, isShuffled, task.range());
  }
}

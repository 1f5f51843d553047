package dev.gtflow.bench.fault;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Tells whether a record's truck or customer had a task on one of the failed nodes. */
final class AffectedKeys implements Predicate<OutputRecord> {
  /** The encoding of the truck key after the job's optional shuffle. */
  private static final Codec<String> SHUFFLED_KEY_CODEC =
      Codecs.ofConverted(Codecs.ofOptional(Codecs.STRING), Optional::orElseThrow, Optional::of);

  private record FailedTask(
      boolean isKeyedByCustomer, Codec<String> keyCodec, int partition, int partitionCount) {
    boolean ownsKey(String key) {
      byte[] bytes = keyCodec.encode(key);
      return Partitioner.computePartition(bytes, 0, bytes.length, partitionCount) == partition;
    }
  }

  private final List<FailedTask> failedTasks;

  AffectedKeys(JobSummary job, Collection<TaskSummary> tasks) {
    failedTasks = tasks.stream().map(task -> describeTask(job, task)).distinct().toList();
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

  private static FailedTask describeTask(JobSummary job, TaskSummary task) {
    long partitionCount =
        job.tasks().stream().filter(other -> other.group() == task.group()).count();
    boolean isKeyedByCustomer =
        task.stages().contains("ledger") || task.stages().contains("billing");
    Codec<String> keyCodec =
        task.stages().contains("merge-events") ? SHUFFLED_KEY_CODEC : Codecs.STRING;
    return new FailedTask(isKeyedByCustomer, keyCodec, task.partition(), (int) partitionCount);
  }
}

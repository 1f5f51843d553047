package dev.gtflow.bench.fault;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.protocol.admin.JobSummary;
import dev.gtflow.protocol.admin.TaskSummary;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Tells whether a record's truck or customer had a task on one of the failed nodes. */
final class AffectedKeys implements Predicate<OutputRecord> {
  private record FailedTask(boolean isKeyedByCustomer, int partition, int partitionCount) {
    boolean ownsKey(String key) {
      byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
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
    return new FailedTask(isKeyedByCustomer, task.partition(), (int) partitionCount);
  }
}

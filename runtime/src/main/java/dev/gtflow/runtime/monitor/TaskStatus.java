package dev.gtflow.runtime.monitor;

import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.List;
import java.util.Optional;

/**
 * What an operator sees of a local task.
 *
 * @param stallCause why the task makes no progress; for a suspended task, the failure
 * @param processedRecordCount input records processed in this epoch
 * @param queuedInputBytes received but not processed
 * @param retainedOutputBytes emitted to channels but not acknowledged
 * @param checkpointCount entries made durable in this epoch
 * @param lagMillis age of the oldest change that is not yet durable, or 0
 * @param inputLagMillis how long input has waited at its producers without an acknowledgment
 * @param busyPermille the share of the time that its thread works
 * @param hotKeys its most frequent keys with their shares, if it is nearly always busy
 * @param hashQuantiles ascending routing hashes at equal steps of its load, unless it is idle
 */
public record TaskStatus(
    TaskId task,
    long epoch,
    TaskState state,
    Optional<String> stallCause,
    long processedRecordCount,
    long queuedInputBytes,
    long retainedOutputBytes,
    long checkpointCount,
    List<RecordCount> recordCounts,
    List<StageState> stageStates,
    List<EventTimeProgress> eventTimeProgress,
    long lagMillis,
    long inputLagMillis,
    int busyPermille,
    List<String> hotKeys,
    List<Long> hashQuantiles,
    List<LaggingProducer> laggingProducers) {}

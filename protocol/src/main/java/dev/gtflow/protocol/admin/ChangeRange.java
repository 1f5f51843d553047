package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.range.RangeStep;

/**
 * Splits or merges ranges of the tasks that run a stage, in one step. It ends when the children
 * process input.
 */
@MessageType(id = 511)
public record ChangeRange(
    long operationId, FindJob.JobVersion job, String stageName, RangeStep.Begin step)
    implements Operation {}

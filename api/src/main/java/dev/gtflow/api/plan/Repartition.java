package dev.gtflow.api.plan;

import java.util.Optional;

/**
 * A job's latest change of partition counts, running or finished.
 *
 * @param plan becomes the job's plan once its tasks have imported the state. After a failure, its
 *     graph may be empty.
 * @param failure why the change was abandoned, if it was
 */
public record Repartition(long operationId, ExecutionPlan plan, Optional<String> failure) {}

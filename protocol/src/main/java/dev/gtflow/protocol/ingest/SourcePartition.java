package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.cluster.TaskId;

/** One source of one task. */
public record SourcePartition(TaskId task, String sourceName) {}

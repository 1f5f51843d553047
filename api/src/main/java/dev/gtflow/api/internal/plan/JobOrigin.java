package dev.gtflow.api.internal.plan;

/**
 * A job from whose backup another was restored. Their histories are equal up to that backup.
 *
 * @param nextGroupId the chains with lower ids are common to both jobs
 */
public record JobOrigin(long clusterId, long jobId, String backupId, int nextGroupId) {}

package dev.gtflow.protocol.admin;

/**
 * The recent load of a stage in one task.
 *
 * @param recordsPerSecond its input; above a few thousand, an estimate unless it is a source or
 *     sink
 * @param workPermille its part of the time that the task spends in stages
 * @param lagMillis the wait of its oldest call, or of the oldest event or timer that a mark made
 *     due
 * @param markWaitMillis how long it has held events without an advance of its event time
 */
public record StageLoad(
    String stage, double recordsPerSecond, int workPermille, long lagMillis, long markWaitMillis) {}

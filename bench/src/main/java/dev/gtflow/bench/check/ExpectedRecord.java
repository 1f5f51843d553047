package dev.gtflow.bench.check;

/**
 * A record that the job must produce.
 *
 * @param triggerNanos the scheduled time of the last line that the record depends on
 */
public record ExpectedRecord(OutputRecord record, long triggerNanos) {}

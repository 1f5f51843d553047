package dev.gtflow.runtime.run;

/**
 * A store's sizes, and its counters since it was opened.
 *
 * @param runBytes the size of all runs, for one copy
 * @param heapBytes the runs in memory, top indexes and recent pages; not the node's page cache
 * @param debtBytes the size of the runs that are overdue for a merge
 * @param readPageCount the pages that look-ups and cursors of single keys have read from logs
 * @param waitCount how often the task has blocked for reads, which took {@code waitNanos} in all
 * @param mergedBytes the output of all merges
 */
public record RunStatistics(
    int runCount,
    long runBytes,
    long heapBytes,
    long debtBytes,
    long lookupCount,
    long readPageCount,
    long waitCount,
    long waitNanos,
    long flushedBytes,
    long mergedBytes) {}

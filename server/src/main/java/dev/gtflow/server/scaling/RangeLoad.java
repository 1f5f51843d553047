package dev.gtflow.server.scaling;

import dev.gtflow.control.balance.Surplus;
import dev.gtflow.protocol.range.RangeMap;
import java.util.List;
import java.util.Optional;

/**
 * One measurement of a range's running task.
 *
 * @param busyPermille the share of the time that its thread works, or that input waits for its
 *     state
 * @param hashQuantiles ascending routing hashes at equal steps of its load; empty if unknown
 * @param isOwnerSaturated whether its thread is busy because it waits for a core
 * @param surplus the part that placement would move to other nodes
 */
public record RangeLoad(
    RangeMap.Entry entry,
    long epoch,
    int busyPermille,
    long storedBytes,
    List<Long> hashQuantiles,
    boolean isOwnerSaturated,
    Optional<Surplus> surplus) {
  int getPartition() {
    return entry.partition();
  }
}

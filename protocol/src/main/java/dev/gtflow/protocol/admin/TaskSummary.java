package dev.gtflow.protocol.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of one task. Its counts restart with each epoch.
 *
 * @param lagMillis the age of its oldest change that is not yet durable
 */
public record TaskSummary(
    List<String> stages,
    int group,
    int partition,
    String node,
    long epoch,
    String state,
    @Nullable String stallCause,
    long processedRecordCount,
    long queuedInputBytes,
    long retainedOutputBytes,
    long lagMillis) {

  /** Returns a name such as {@code parse+join[2]}. */
  public String formatName() {
    return String.join("+", stages) + "[" + partition + "]";
  }
}

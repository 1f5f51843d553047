package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.eventtime.BroadcastJoinOperator;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventTimers;

/**
 * Adds the rows of a broadcast join's table, of which every task has a copy.
 *
 * @param emitsDeadLetters true in one task of the group, so that an invalid row is reported once
 */
record BroadcastRows(StageRunner runner, boolean emitsDeadLetters) {
  /** Adds a row from the table's channel. */
  void storeRow(Event<?> version) {
    Runnable addRow =
        () -> {
          EventTimers.requireIncompleteTime(runner, version);
          addRow(version);
        };
    runner.processRow(version, addRow, emitsDeadLetters);
  }

  /** Adds a stored row, on which the present key selector may fail. */
  void restoreRow(Event<?> version) {
    runner.processRow(version, () -> addRow(version), emitsDeadLetters);
  }

  /** Moves the rows whose key an upgrade has changed, once for each upgrade. */
  void updateKeys() {
    if (!runner.getUpdatePass().isComplete()) {
      getJoin().removeRekeyedRows().forEach(this::restoreRow);
      runner.getUpdatePass().markComplete();
    }
  }

  @SuppressWarnings("unchecked") // The version comes from the codec of the stage's second input.
  private void addRow(Event<?> version) {
    getJoin().addRow((Event<Object>) version);
  }

  @SuppressWarnings("unchecked") // The type checker has matched the rows with the operator.
  private BroadcastJoinOperator<?, ?, Object, ?, ?> getJoin() {
    return (BroadcastJoinOperator<?, ?, Object, ?, ?>) runner.getOperator();
  }
}

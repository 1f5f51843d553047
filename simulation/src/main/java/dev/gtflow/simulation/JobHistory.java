package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What the clients of one job sent, had acknowledged and read. Wrong output is a violation. */
interface JobHistory {
  /** One reader's pass over one sink, from its start. */
  interface SinkRead {
    void addBatch(SinkBatch batch);

    /** If the retention may have deleted records, returns their count plus that of those read. */
    default OptionalLong countCoveredRecords() {
      return OptionalLong.empty();
    }

    /** If the sink may repeat records, describes one that only other readers have seen. */
    default Optional<String> findUnreadRecord() {
      return Optional.empty();
    }
  }

  String getJobName();

  /** Returns the job to which the producers send. */
  default String getInputJobName() {
    return getJobName();
  }

  List<String> listSinks();

  default void recordSend(String line) {}

  /** Each producer's lines are recorded in their order, and each of them once. */
  void recordAcknowledgment(String sourceName, String line);

  SinkRead startRead(String sinkName);

  /** Returns the key by which each record is ordered, or nothing if the sink has no order. */
  default List<String> listOrderKeys(String sinkName, SinkBatch batch) {
    return List.of();
  }

  /** Returns the number of offsets of the sink that any reader has seen. */
  long getRecordCount(String sinkName);

  /** Returns how many of those offsets repeat a record, as an at-least-once sink may. */
  default long getRepeatCount(String sinkName) {
    return 0;
  }

  /** Returns the least number of records that the sink has after a flush that starts now. */
  long countFlushedRecords(String sinkName);

  /** Returns empty if the job's state has no model. */
  default Optional<StateModel> findStateModel() {
    return Optional.empty();
  }

  /** Describes output of acknowledged input that no reader has seen. */
  Optional<String> findMissingOutput();
}

package dev.gtflow.connectors.iceberg;

import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * What a commit of iceberg-sink requires of its table, and stores there.
 *
 * @param writerId the only process that may commit
 * @param nextPosition no row has had this position or a higher one
 * @param cursors the cursor of each connector name
 */
record WriterState(String writerId, long nextPosition, Map<String, String> cursors) {
  /** A property of each snapshot, and a copy in the table for when those snapshots have expired. */
  static final String PROPERTY = "gtflow.state";

  static WriterState loadState(TableMetadata table) {
    String json = table.properties().get(PROPERTY);
    if (json == null) {
      return new WriterState("", 0, Map.of());
    }
    WriterState latest = TableJson.decodeValue(json, WriterState.class);
    // After a rollback, the current snapshot's ancestors tell which records the table still has.
    for (Snapshot snapshot = table.currentSnapshot();
        snapshot != null;
        snapshot = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId())) {
      String saved = snapshot.summary().get(PROPERTY);
      if (saved != null) {
        return new WriterState(
            latest.writerId,
            latest.nextPosition,
            TableJson.decodeValue(saved, WriterState.class).cursors);
      }
    }
    return latest;
  }

  WriterState withCursor(String connectorName, String cursor, long newNextPosition) {
    Map<String, String> updated = new TreeMap<>(cursors);
    updated.put(connectorName, cursor);
    return new WriterState(writerId, newNextPosition, updated);
  }
}

package dev.gtflow.client;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Gives the records of a sink's earlier generations its current schema. */
public final class SinkConversion {
  private final NavigableMap<Integer, ValueConverter> convertersByFirstGroupId = new TreeMap<>();
  private final SchemaHistory history;
  private final Schema schema;

  /** Takes the changes of one sink, oldest first. */
  public SinkConversion(Schema schema, List<JobEndpoints.SchemaChange> changes) {

    this.schema = schema;
    List<SchemaHistory.Step> steps = new ArrayList<>();
    for (JobEndpoints.SchemaChange change : changes) {
      MigrationRules rules = change.migration().rules();
      convertersByFirstGroupId.put(
          change.migration().firstGroupId(),
          new SchemaResolver(rules).resolveSinkRecords("the sink", change.from(), change.to()));
      steps.add(new SchemaHistory.Step(change.from(), change.to(), rules));
    }
    history = new SchemaHistory(steps);
  }

  public SinkBatch createBatch(TaskId task, SinkChunk chunk) {
    Bytes records = chunk.records();
    for (ValueConverter converter :
        convertersByFirstGroupId.tailMap(task.groupId(), false).values()) {
      records = convertRecords(converter, records);
    }
    return new SinkBatch(
        task.groupId(),
        task.partition(),
        chunk.firstOffset(),
        chunk.recordCount(),
        records,
        schema,
        history);
  }

  static Bytes convertRecords(ValueConverter converter, Bytes records) {
    WireWriter converted = new WireWriter(records.length());
    for (RecordCursor cursor = new RecordCursor(records); cursor.advance(); ) {
      converted.writeBytes(
          Bytes.wrap(
              converter.convertRecord(cursor.getArray(), cursor.getOffset(), cursor.getLength())));
    }
    return converted.toBytes();
  }
}

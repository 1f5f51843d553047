package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.Producer;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Converts a table's records into what a source takes, and sends them. */
final class SourceInput {
  private final JobEndpoints.Endpoint source;
  private final Schema schema;

  /** Finds the key of a converted record, if the source's producers must supply it. */
  private final Optional<Function<Text, byte[]>> keySelector;

  /** Throws if the source cannot take records of {@code schema}. */
  SourceInput(JobEndpoints.Endpoint source, Schema schema, String keyField) {
    this.source = source;
    this.schema = schema;
    createConverter();
    keySelector =
        source.keyRule().kind() == SourceKeyRule.Kind.PRODUCER_SUPPLIED
            ? Optional.of(createKeySelector(keyField))
            : Optional.empty();
  }

  /** Returns a converter for one thread. */
  UnaryOperator<Text> createConverter() {
    if (schema.equals(source.schema())) {
      return record -> record;
    }
    if (source.keyRule().takesBinaryRecords()) {
      throw new ConnectorException(
          ("\"%s\" is a binary source, but the table has decoded records of %s, which only your"
                  + " code can encode; replay them into a job that reads this source with"
                  + " RecordFormat.ofJson")
              .formatted(source.name(), schema.describeStructure()));
    }
    if (source.keyRule().format().isPresent() && schema.kind() == Schema.Kind.RECORD) {
      return new LineWriter(schema, source.keyRule().format().get());
    }
    ValueConverter converter =
        TableVersion.resolveStep(
            new SchemaHistory.Step(schema, source.schema(), MigrationRules.NONE),
            "source \"" + source.name() + "\"");
    return record -> TableReader.convertRecord(converter, record);
  }

  /** Sends a converted record, from one thread at a time. */
  void sendRecord(Producer producer, long position, int tag, Text record) {
    if (keySelector.isPresent()) {
      producer.sendNumberedKeyed(
          position, tag, keySelector.get().apply(record), record.toByteArray());
    } else {
      producer.sendNumbered(position, tag, record.toByteArray());
    }
  }

  private Function<Text, byte[]> createKeySelector(String keyField) {
    Schema keySchema = source.key().orElseThrow().schema();
    Schema record = ColumnTypes.wrapValue(source.schema());
    if (!record.fields().contains(new Schema.Field(keyField, keySchema))) {
      throw new ConnectorException(
          "source \"%s\" needs a key of type %s for each record; name that field of %s with --key-field"
              .formatted(source.name(), keySchema.describeStructure(), record.describeStructure()));
    }
    if (source.schema().kind() != Schema.Kind.RECORD) {
      return Text::toByteArray;
    }
    Schema projection =
        new Schema(
            Schema.Kind.RECORD,
            record.name(),
            List.of(new Schema.Field(keyField, keySchema)),
            List.of());
    ValueConverter converter =
        new SchemaResolver(MigrationRules.NONE).resolveSinkRecords("the key", record, projection);
    return encoded -> {
      Text field = TableReader.convertRecord(converter, encoded);
      // A key is in its record form, in which text has no length.
      return (keySchema.isByteSequence()
              ? Codecs.TEXT.read(new Decoder().reset(field.getArray(), 0, field.getLength()))
              : field)
          .toByteArray();
    };
  }
}

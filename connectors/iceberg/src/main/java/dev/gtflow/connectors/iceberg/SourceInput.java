package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.evolution.MigrationRules;
import dev.gtflow.api.internal.evolution.SchemaHistory;
import dev.gtflow.api.internal.evolution.SchemaResolver;
import dev.gtflow.api.internal.evolution.ValueConverter;
import dev.gtflow.api.internal.graph.DecodedInput;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.Producer;
import dev.gtflow.connectors.common.ConnectorException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Converts a table's records into what a source takes, and sends them. */
final class SourceInput {
  private final JobEndpoints.Endpoint source;
  private final Schema schema;
  private final String keyField;

  /** Finds the key of a converted record, if the source's producers must supply it. */
  private final Optional<Function<Text, byte[]>> keySelector;

  /** Throws if the source cannot take records of {@code schema}. */
  SourceInput(JobEndpoints.Endpoint source, Schema schema, String keyField) {
    this.source = source;
    this.schema = schema;
    this.keyField = keyField;
    createConverter();
    keySelector =
        source.keyRule().kind() == SourceKeyRule.Kind.PRODUCER_SUPPLIED
            ? Optional.of(createKeySelector(source.schema()))
            : Optional.empty();
  }

  /** Returns a converter for one thread. */
  UnaryOperator<Text> createConverter() {
    if (schema.equals(source.schema())) {
      return record -> record;
    }
    if (needsBinaryEnvelope()) {
      return createBinaryConverter(source.decodedSchema().orElseThrow());
    }
    if (source.keyRule().format().isPresent() && schema.kind() == Schema.Kind.RECORD) {
      return new LineWriter(schema, source.keyRule().format().get());
    }
    return createSchemaConverter(source.schema());
  }

  /** Returns whether the source is one of events, to which a replay can send marks. */
  boolean takesMarks() {
    return source.keyRule().format().filter(SourceFormat::hasMarks).isPresent()
        || (needsBinaryEnvelope() && source.keyRule().kind() == SourceKeyRule.Kind.INPUT_PARTITION);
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

  private boolean needsBinaryEnvelope() {
    return source.keyRule().takesBinaryRecords() && !schema.equals(source.schema());
  }

  private UnaryOperator<Text> createSchemaConverter(Schema target) {
    ValueConverter converter =
        TableVersion.resolveStep(
            new SchemaHistory.Step(schema, target, MigrationRules.NONE),
            "source \"" + source.name() + "\"");
    return record -> TableReader.convertRecord(converter, record);
  }

  /** The table lacks the input partitions, and only partition 0 is certain to accept any time. */
  private UnaryOperator<Text> createBinaryConverter(Schema decodedSchema) {
    UnaryOperator<Text> converter = createSchemaConverter(decodedSchema);
    int fingerprint = DecodedInput.computeFingerprint(decodedSchema);
    Optional<Function<Text, byte[]>> binaryKeySelector =
        source.keyRule().kind() == SourceKeyRule.Kind.BINARY_KEY
            ? Optional.of(createKeySelector(decodedSchema))
            : Optional.empty();
    return stored -> {
      Text record = converter.apply(stored);
      byte[] value = new byte[Integer.BYTES + record.getLength()];
      ByteBuffer.wrap(value)
          .putInt(fingerprint)
          .put(record.getArray(), record.getOffset(), record.getLength());
      byte[] envelope =
          BinaryRecord.CODEC.encode(
              new BinaryRecord(
                  0,
                  binaryKeySelector.map(selector -> selector.apply(record)),
                  DecodedInput.TIMESTAMP_MILLIS,
                  Optional.of(value)));
      return Text.wrap(envelope, 0, envelope.length);
    };
  }

  private Function<Text, byte[]> createKeySelector(Schema recordSchema) {
    Schema keySchema = source.key().orElseThrow().schema();
    Schema record = ColumnTypes.wrapValue(recordSchema);
    if (!record.fields().contains(new Schema.Field(keyField, keySchema))) {
      throw new ConnectorException(
          "source \"%s\" needs a key of type %s for each record; name that field of %s with --key-field"
              .formatted(source.name(), keySchema.describeStructure(), record.describeStructure()));
    }
    if (recordSchema.kind() != Schema.Kind.RECORD) {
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

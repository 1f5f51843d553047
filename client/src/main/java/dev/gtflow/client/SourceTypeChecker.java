package dev.gtflow.client;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecException;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.CsvColumns;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.api.internal.plan.JobEndpoints;
import java.util.List;

/**
 * Refuses records and keys that a source would misread. Failures are illegal arguments.
 *
 * @param changes the upgrades that have renamed the source's classes, and kept their encoding
 */
record SourceTypeChecker(JobEndpoints.Endpoint source, List<JobEndpoints.SchemaChange> changes) {
  void checkCodec(Codec<?> codec) {
    if (changes.isEmpty()
        || changes.stream().noneMatch(change -> change.from().equals(codec.getSchema()))) {
      requireSchema("", source.schema(), codec);
    }
  }

  /** Another encoding of a key would select another partition, and so reorder its records. */
  void checkKeyCodec(Codec<?> keyCodec) {
    requireSchema("keys of type ", getSuppliedKeySchema(), keyCodec);
  }

  void checkEncodedKey(byte[] key) {
    Encodings.requireValidRecord(getSuppliedKeySchema(), key, 0, key.length);
  }

  private Schema getSuppliedKeySchema() {
    if (source.keyRule().kind() != SourceKeyRule.Kind.PRODUCER_SUPPLIED) {
      throw new IllegalArgumentException(
          "source \"" + source.name() + "\" takes no key from its producers; use send");
    }
    return source.key().orElseThrow().schema();
  }

  /** Requires the slice to be exactly one value of the source's schema. */
  void checkEncodedRecord(byte[] record, int offset, int length) {
    Schema schema = source.schema();
    try {
      Encodings.requireValidRecord(schema, record, offset, length);
    } catch (CodecException e) {
      throw new IllegalArgumentException(
          "source \"%s\" takes %s, which the record is not: %s"
              .formatted(source.name(), schema.describeStructure(), e.getMessage()),
          e);
    }
  }

  /** Refuses a CSV header that is sent as a record, and shows that the rows would be misread. */
  void checkFirstRecord(Text record) {
    source
        .keyRule()
        .format()
        .filter(format -> format.syntax() == SourceFormat.Syntax.CSV)
        .ifPresent(format -> CsvColumns.requireDeclaredOrder(format, record));
  }

  private void requireSchema(String role, Schema expected, Codec<?> codec) {
    if (!codec.getSchema().equals(expected)) {
      throw new IllegalArgumentException(
          "source \"%s\" takes %s%s, not %s"
              .formatted(
                  source.name(),
                  role,
                  expected.describeStructure(),
                  codec.getSchema().describeStructure()));
    }
  }
}

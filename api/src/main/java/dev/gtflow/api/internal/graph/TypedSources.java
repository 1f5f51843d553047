package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.format.FieldSpec;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.eventtime.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Relates a source of JSON or CSV to the stage that decodes its lines. */
public final class TypedSources {
  /** The name of the decoding stage's output of dead letters. */
  public static final String INVALID_LINES_OUTPUT = "invalid-lines";

  private TypedSources() {}

  /** Returns a violation for each source whose key field is optional. */
  static List<String> findViolations(JobGraph graph) {
    List<String> violations = new ArrayList<>();
    for (Stage stage : graph.stages()) {
      SourceKeyRule rule = stage.keyRule();
      if (rule.kind() == SourceKeyRule.Kind.DECODED_FIELD) {
        FieldSpec field = rule.format().orElseThrow().fields().get(rule.fieldIndex());
        if (field.kind() == Schema.Kind.OPTIONAL) {
          violations.add(
              "key field \"%s\" of source \"%s\" must not be @Nullable, because every record needs a key"
                  .formatted(field.name(), stage.name()));
        }
      }
    }
    return violations;
  }

  /** Returns what the decoder of a binary source returns, or empty for any other endpoint. */
  public static Optional<Schema> findDecodedSchema(JobGraph graph, Stage endpoint) {
    SourceKeyRule rule = endpoint.keyRule();
    return graph.getChannelsFrom(endpoint.name()).stream()
        .filter(channel -> rule.takesBinaryRecords() && channel.outputIndex() == 0)
        .map(channel -> graph.getStage(channel.toStage()).outputs().get(0).element())
        .map(
            output ->
                rule.kind() == SourceKeyRule.Kind.INPUT_PARTITION
                    ? Report.getRecordSchema(output)
                    : output)
        .findFirst();
  }

  /** Returns the rule of a source or sink, with all that a producer needs to validate lines. */
  public static SourceKeyRule describeRule(JobGraph graph, Stage endpoint) {
    SourceKeyRule rule = endpoint.keyRule();
    for (Channel channel : graph.getChannelsFrom(endpoint.name())) {
      Stage decoder = graph.getStage(channel.toStage());
      if (rule.format().isPresent() && decoder.findOutputIndex(INVALID_LINES_OUTPUT) == 1) {
        SourceFormat format = rule.format().get();
        Schema output = decoder.outputs().get(0).element();
        Schema schema = format.hasMarks() ? Report.getRecordSchema(output) : output;
        return new SourceKeyRule(
            rule.kind(),
            rule.delimiter(),
            rule.fieldIndex(),
            Optional.of(format.markUnions(schema)));
      }
    }
    return rule;
  }
}

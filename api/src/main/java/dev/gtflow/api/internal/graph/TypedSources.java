package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.eventtime.Report;
import java.util.Optional;

/** Relates a source of JSON or CSV to the stage that decodes its lines. */
public final class TypedSources {
  /** The name of the decoding stage's output of dead letters. */
  public static final String INVALID_LINES_OUTPUT = "invalid-lines";

  private TypedSources() {}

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

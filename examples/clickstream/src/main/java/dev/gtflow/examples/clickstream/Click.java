package dev.gtflow.examples.clickstream;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import dev.gtflow.api.text.LineFormat.NumberField;
import dev.gtflow.api.text.LineFormat.TextField;

/** A line of the form {@code userId,timeMs,page}. */
record Click(Text userId, long timeMs, Text page) {
  static final Output<Click> OUTPUT = Output.of("clicks", Click.class);

  private static final LineFormat FORMAT = new LineFormat(',');
  private static final TextField USER_ID = FORMAT.addIdentifier(32);
  private static final NumberField TIME_MS = FORMAT.addUnsigned(18);
  private static final TextField PAGE = FORMAT.addText();

  static OneInputOperator<Text> createParser(StageContext context) {
    FieldReader fields = FORMAT.createReader();
    Emitter<Click> clicks = context.getEmitter(OUTPUT);
    return line -> {
      if (!fields.parseLine(line)) {
        throw new IllegalArgumentException("expected userId,timeMs,page");
      }
      clicks.emit(new Click(fields.get(USER_ID), fields.get(TIME_MS), fields.get(PAGE)));
    };
  }
}

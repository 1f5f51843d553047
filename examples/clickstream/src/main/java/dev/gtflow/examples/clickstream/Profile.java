package dev.gtflow.examples.clickstream;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.operator.StageContext;
import dev.gtflow.api.text.FieldReader;
import dev.gtflow.api.text.LineFormat;
import dev.gtflow.api.text.LineFormat.TextField;

/** A line of the form {@code userId,country}. */
record Profile(Text userId, String country) {
  static final Output<Profile> OUTPUT = Output.of("profiles", Profile.class);

  private static final LineFormat FORMAT = new LineFormat(',');
  private static final TextField USER_ID = FORMAT.addIdentifier(32);
  private static final TextField COUNTRY = FORMAT.addIdentifier(2);

  static OneInputOperator<Text> createParser(StageContext context) {
    FieldReader fields = FORMAT.createReader();
    Emitter<Profile> profiles = context.getEmitter(OUTPUT);
    return line -> {
      if (!fields.parseLine(line)) {
        throw new IllegalArgumentException("expected userId,country");
      }
      profiles.emit(new Profile(fields.get(USER_ID), fields.get(COUNTRY).toString()));
    };
  }
}

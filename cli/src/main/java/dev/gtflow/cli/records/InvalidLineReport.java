package dev.gtflow.cli.records;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.LineValidator;
import dev.gtflow.api.format.SourceFormat;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the lines that a source's decoder will refuse, with the same parser, and reports them. */
final class InvalidLineReport {
  private static final int MAX_PRINTED_COUNT = 5;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final PrintWriter errorOutput;
  private final @Nullable LineValidator validator;
  private long recordCount;
  private long invalidCount;

  InvalidLineReport(PrintWriter errorOutput, Optional<SourceFormat> format) {
    this.errorOutput = errorOutput;
    validator = format.map(LineValidator::new).orElse(null);
  }

  void checkRecord(Text record, long lineNumber) {
    recordCount++;
    Optional<String> error = validator == null ? Optional.empty() : validator.findError(record);
    if (error.isPresent() && ++invalidCount <= MAX_PRINTED_COUNT) {
      String reason = CONTROL_CHARACTER.matcher(error.get()).replaceAll("?");
      errorOutput.printf("gtflow: line %d: %s%n", lineNumber, reason).flush();
    }
  }

  void printSummary(String sourceName) {
    if (invalidCount > 0) {
      errorOutput
          .printf(
              "gtflow: %d of %d records are invalid, and went to the dead letters of source \"%s\"%n",
              invalidCount, recordCount, sourceName)
          .flush();
    }
  }
}

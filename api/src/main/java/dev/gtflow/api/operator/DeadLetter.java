package dev.gtflow.api.operator;

/**
 * An invocation that threw, and whose state changes and output were discarded.
 *
 * @param error the exception's class and message
 * @param record the input record as text, or the key for a timer or resumption
 */
public record DeadLetter(String stage, String error, String record) {
  /** The output that a stage has if it declares a dead-letter channel. */
  public static final Output<DeadLetter> OUTPUT = Output.of("dead-letters", DeadLetter.class);

  /** At three bytes per character, two texts of this length fit the record size limit. */
  private static final int MAX_TEXT_LENGTH = 131_072;

  public DeadLetter {
    error = error.substring(0, Math.min(error.length(), MAX_TEXT_LENGTH));
    record = record.substring(0, Math.min(record.length(), MAX_TEXT_LENGTH));
  }
}

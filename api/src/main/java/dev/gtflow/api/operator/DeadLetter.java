package dev.gtflow.api.operator;

import java.util.regex.Pattern;

/**
 * An invocation that threw, and whose state changes and output were discarded.
 *
 * @param error the exception's class and message
 * @param record the input record as text, or the key for a timer or resumption; hexadecimal bytes
 *     if a source of encoded records failed, or if the type contains a {@code byte[]} or lacks
 *     {@code toString}
 */
public record DeadLetter(String stage, String error, String record) {
  /** The output that a stage has if it declares a dead-letter channel. */
  public static final Output<DeadLetter> OUTPUT = Output.of("dead-letters", DeadLetter.class);

  /**
   * Followed by a stage's name, a boolean parameter that every job has. It writes that stage's dead
   * letters to the sink {@code STAGE-dead-letters}.
   */
  public static final String PARAMETER_PREFIX = "gtflow.dead-letters.";

  /** At three bytes per character, two texts of this length fit the record size limit. */
  private static final int MAX_TEXT_LENGTH = 131_072;

  /** A pattern matches code points, so this excludes the halves of a pair. */
  private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

  public DeadLetter {
    error = truncateText(escapeSurrogates(error));
    record = truncateText(escapeSurrogates(record));
  }

  private static String escapeSurrogates(String text) {
    return UNPAIRED_SURROGATE
        .matcher(text)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
  }

  private static String truncateText(String text) {
    if (text.length() <= MAX_TEXT_LENGTH) {
      return text;
    }
    String suffix = "... (truncated from " + text.length() + " characters)";
    int end = MAX_TEXT_LENGTH - suffix.length();
    return text.substring(0, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end) + suffix;
  }
}

package dev.gtflow.runtime.chain;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A stage threw. The chain's state is then partly updated, and must never be checkpointed. */
public final class StageFailure extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String REFUSAL_PREFIX = "the upgrade does not suit the state: ";
  private static final int MAX_TEXT_LENGTH = 1000;
  private static final int MAX_CAUSE_COUNT = 20;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");

  StageFailure(String stageName, Object record, Throwable cause) {
    super(
        "stage \""
            + stageName
            + "\" threw "
            + abbreviate(cause)
            + " on record "
            + abbreviate(record),
        cause);
  }

  private StageFailure(String message) {
    super(message);
  }

  /** Returns a failure by which a task refuses an upgrade that does not suit its restored state. */
  public static StageFailure createRefusal(String reason, String remedy) {
    return new StageFailure(REFUSAL_PREFIX + abbreviate(reason) + ". " + remedy);
  }

  /** Returns the part of a task's stall cause that {@link #createRefusal} wrote, if any. */
  public static Optional<String> findRefusal(String stallCause) {
    int index = stallCause.indexOf(REFUSAL_PREFIX);
    return index < 0 ? Optional.empty() : Optional.of(stallCause.substring(index));
  }

  /** Returns a copy for the log, since the message of any cause may quote a producer's record. */
  public static Throwable escapeMessages(Throwable failure) {
    return copyCauses(failure, MAX_CAUSE_COUNT);
  }

  private static Throwable copyCauses(Throwable failure, int remainingCount) {
    Throwable cause = failure.getCause();
    Throwable copy =
        new Throwable(
            abbreviate(failure),
            cause == null || remainingCount == 0 ? null : copyCauses(cause, remainingCount - 1));
    copy.setStackTrace(failure.getStackTrace());
    return copy;
  }

  /** Also escapes control characters, which could forge log lines or command a terminal. */
  static String abbreviate(Object value) {
    String text = String.valueOf(value);
    return CONTROL_CHARACTER
        .matcher(
            text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...")
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted((int) match.group().charAt(0))));
  }
}

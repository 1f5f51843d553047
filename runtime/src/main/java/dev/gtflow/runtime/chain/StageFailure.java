package dev.gtflow.runtime.chain;

/** A stage threw. The chain's state is then partly updated, and must never be checkpointed. */
public final class StageFailure extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_TEXT_LENGTH = 1000;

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

  private static String abbreviate(Object value) {
    String text = String.valueOf(value);
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}

package dev.gtflow.control.metadata;

/**
 * The result of a {@link Change}.
 *
 * @param errorCode empty on success
 * @param jobId the identifier of a created job, otherwise 0
 */
public record Outcome(String errorCode, String message, long jobId) {
  static final Outcome SUCCESS = new Outcome("", "", 0);

  static Outcome createFailure(String errorCode, String message) {
    return new Outcome(errorCode, message, 0);
  }

  public boolean isSuccess() {
    return errorCode.isEmpty();
  }
}

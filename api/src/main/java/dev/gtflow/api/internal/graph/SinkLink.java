package dev.gtflow.api.internal.graph;

/**
 * The sink of another job that a source reads.
 *
 * @param isComplete whether the source also takes the records' event times and the sink's marks
 */
public record SinkLink(String jobName, String sinkName, boolean isComplete) {
  /** Returns the name under which the status shows the sink as a producer. */
  public String formatPath() {
    return jobName + "/" + sinkName;
  }

  @Override
  public String toString() {
    return "sink \"%s\" of job \"%s\"".formatted(sinkName, jobName);
  }
}

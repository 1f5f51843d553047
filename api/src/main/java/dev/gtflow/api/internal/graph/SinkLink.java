package dev.gtflow.api.internal.graph;

/**
 * The sink of another job that a source reads.
 *
 * @param isComplete whether the source also takes the records' event times and the sink's marks
 */
public record SinkLink(String jobName, String sinkName, boolean isComplete) {
  public boolean refersTo(String otherJobName, String otherSinkName) {
    return jobName.equals(otherJobName) && sinkName.equals(otherSinkName);
  }

  @Override
  public String toString() {
    return "sink \"%s\" of job \"%s\"".formatted(sinkName, jobName);
  }
}

package dev.gtflow.systemtests;

import dev.gtflow.api.AtLeastOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Text;

/**
 * Moves every line through two channels whose type the parameters {@code ordered} and {@code
 * exactlyOnce} select, and stores the lines that end in "!".
 */
public final class ChannelTypeJob implements Job {
  private static final Key<Text> KEY = Key.ofText("key");

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    boolean isOrdered = parameters.getBoolean("ordered", true);
    boolean isExactlyOnce = parameters.getBoolean("exactlyOnce", true);
    var lines = pipeline.readLines("lines", KEY, ',', 0).filter("send", line -> true);
    if (isOrdered && isExactlyOnce) {
      addReceivers(lines, Guarantee.orderedBy(KEY).exactlyOnce());
    } else if (isOrdered) {
      addReceivers(lines.atLeastOnce(), Guarantee.orderedBy(KEY).atLeastOnce());
    } else if (isExactlyOnce) {
      addReceivers(lines.unordered(), Guarantee.unordered().exactlyOnce());
    } else {
      addReceivers(lines.unordered().atLeastOnce(), Guarantee.unordered().atLeastOnce());
    }
  }

  private static <O extends Unordered, D extends AtLeastOnce> void addReceivers(
      Flow<Text, O, D> lines, Guarantee<O, D> guarantee) {
    lines
        .filter("forward", line -> true)
        .filter("receive", line -> line.getByte(line.getLength() - 1) == '!')
        .writeTo("marked", guarantee);
  }
}

package dev.gtflow.systemtests;

import dev.gtflow.api.AtLeastOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Guarantee;
import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;

/**
 * Moves every line through two channels whose type the parameters {@code ordered} and {@code
 * exactlyOnce} select, and stores the lines that end in "!". With {@code shuffled}, the last stage
 * has another key than the source.
 */
public final class ChannelTypeJob implements Job {
  private static final Key<Text> KEY = Key.ofText("key");
  private static final Key<Text> SUFFIX = Key.ofText("suffix");
  private static final Output<Text> MARKED = new Output<>("marked", Codecs.TEXT);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    boolean isOrdered = parameters.getBoolean("ordered", true);
    boolean isExactlyOnce = parameters.getBoolean("exactlyOnce", true);
    var lines = pipeline.readLines("lines", KEY, ',', 0).filter("send", line -> true);
    boolean isShuffled = parameters.getBoolean("shuffled", false);
    if (isShuffled && isExactlyOnce) {
      addKeyedReceivers(lines, Guarantee.orderedBy(KEY, SUFFIX).exactlyOnce());
    } else if (isShuffled) {
      addKeyedReceivers(lines.atLeastOnce(), Guarantee.orderedBy(KEY, SUFFIX).atLeastOnce());
    } else if (isOrdered && isExactlyOnce) {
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
        .filter("receive", ChannelTypeJob::isMarked)
        .writeTo("marked", guarantee);
  }

  private static <O extends Unordered, D extends AtLeastOnce> void addKeyedReceivers(
      Flow<Text, O, D> lines, Guarantee<O, D> guarantee) {
    lines
        .filter("forward", line -> true)
        .keyBy(SUFFIX, line -> line.slice(2, 5))
        .process("receive", guarantee, ChannelTypeJob::createFilter, MARKED)
        .get(MARKED)
        .writeTo("marked", guarantee);
  }

  private static OneInputOperator<Text> createFilter(KeyedContext<Text> context) {
    Emitter<Text> markedLines = context.getEmitter(MARKED);
    return line -> {
      if (isMarked(line)) {
        markedLines.emit(line);
      }
    };
  }

  private static boolean isMarked(Text line) {
    return line.getByte(line.getLength() - 1) == '!';
  }
}

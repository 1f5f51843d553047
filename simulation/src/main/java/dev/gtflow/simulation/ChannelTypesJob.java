package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ValueState;
import java.util.random.RandomGenerator;

/** Sends every stamped line through each of the four channel types, and through a shuffle. */
final class ChannelTypesJob implements Job {
  static final String NAME = "channel-types";
  static final String SOURCE = "lines";

  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<String> ACCOUNT = Key.ofString("account");

  private final RandomGenerator random;

  ChannelTypesJob(RandomGenerator random) {
    this.random = random;
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var byKey = orderedBy(KEY).exactlyOnce();
    var byAccount = orderedBy(ACCOUNT).exactlyOnce();
    var stamped =
        pipeline
            .readLines(SOURCE, KEY, ',', 0)
            .keyBy(KEY, line -> Stamper.splitLine(line)[0])
            .process("stamp", byKey, context -> new Stamper(context, random), StampedEvent.OUTPUT)
            .get(StampedEvent.OUTPUT);
    stamped.writeTo(Sink.STAMPED.getName(), byKey);

    stamped
        .keyBy(ACCOUNT, StampedEvent::getAccount)
        .commitArrivalOrder("merge")
        .process("number", byAccount, ChannelTypesJob::createLedger, StampedEvent.OUTPUT)
        .get(StampedEvent.OUTPUT)
        .writeTo(Sink.LEDGER.getName(), byAccount);

    stamped
        .unordered()
        .filter("pass", event -> true)
        .filter("spread", event -> true)
        .writeTo(Sink.UNORDERED.getName(), unordered().exactlyOnce());

    stamped
        .atLeastOnce()
        .filter("forward", event -> true)
        .keyBy(KEY, StampedEvent::key)
        .deduplicate("deduplicate", StampedEvent::sequence)
        .process(
            "defer",
            byKey,
            context -> new Deferrer<>(context, StampedEvent.OUTPUT),
            StampedEvent.OUTPUT)
        .get(StampedEvent.OUTPUT)
        .writeTo(Sink.DEDUPLICATED.getName(), byKey);

    stamped
        .unordered()
        .atLeastOnce()
        .filter("scatter", event -> true)
        .keyBy(KEY, StampedEvent::key)
        .reorder("reorder", StampedEvent::sequence, 1, 100_000)
        .writeTo(Sink.REORDERED.getName(), byKey);
  }

  private static OneInputOperator<StampedEvent> createLedger(KeyedContext<String> context) {
    ValueState<Long> lineCount = context.getValueState("line-count", Codecs.LONG);
    Emitter<StampedEvent> output = context.getEmitter(StampedEvent.OUTPUT);
    return event -> {
      long position = lineCount.getOrDefault(0L) + 1;
      lineCount.set(position);
      output.emit(event.withLedgerPosition(position));
    };
  }
}

package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.artifact.ArtifactLoader;
import dev.gtflow.simulation.jobs.Deferrer;
import dev.gtflow.simulator.Simulator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Sends every stamped line through each of the four channel types, and through a shuffle. */
final class ChannelTypesJob implements Job {
  static final String NAME = "channel-types";
  static final String SOURCE = "lines";

  private static final Key<String> KEY = Key.ofString("key");
  private static final Key<String> ACCOUNT = Key.ofString("account");

  private static final String JAR_PREFIX = "jar";

  private final RandomGenerator random;
  private final String versionMark;
  private final Optional<LongSupplier> trueClock;
  private final Runnable onChannelRecord;

  private ChannelTypesJob(
      RandomGenerator random,
      String versionMark,
      Optional<LongSupplier> trueClock,
      Runnable onChannelRecord) {
    this.onChannelRecord = onChannelRecord;
    this.random = random;
    this.versionMark = versionMark;
    this.trueClock = trueClock;
  }

  /** Returns the jar of one version of the code. All versions have the same graph. */
  static Bytes createJar(int codeVersion) {
    return Bytes.encodeUtf8(JAR_PREFIX + "v".repeat(codeVersion));
  }

  /** If {@code isTimed}, the job's timers have delays, which it checks against the true time. */
  static ArtifactLoader createLoader(
      Simulator simulator, boolean isTimed, Runnable onChannelRecord) {
    RandomGenerator random = simulator.createRandom();
    Optional<LongSupplier> trueClock =
        isTimed ? Optional.of(simulator::getWallClockMillis) : Optional.empty();
    Map<String, LoadedJob> jobs = new HashMap<>();
    return (jar, parameters) ->
        jobs.computeIfAbsent(
            jar.decodeUtf8().substring(JAR_PREFIX.length()),
            versionMark ->
                Jobs.build(
                    new ChannelTypesJob(random, versionMark, trueClock, onChannelRecord),
                    Map.of()));
  }

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    var byKey = orderedBy(KEY).exactlyOnce();
    var byAccount = orderedBy(ACCOUNT).exactlyOnce();
    var stamped =
        pipeline
            .readLines(SOURCE, KEY, ',', 0)
            .keyBy(KEY, line -> Stamper.splitLine(line)[0])
            .process(
                "stamp",
                byKey,
                context -> new Stamper(context, random, versionMark),
                StampedEvent.OUTPUT)
            .get(StampedEvent.OUTPUT);
    stamped.writeTo(Sink.STAMPED.getName(), byKey);

    stamped
        .keyBy(ACCOUNT, StampedEvent::getAccount)
        .commitArrivalOrder("merge")
        .process("number", byAccount, this::createLedger, StampedEvent.OUTPUT)
        .get(StampedEvent.OUTPUT)
        .writeTo(Sink.LEDGER.getName(), byAccount);

    stamped
        .unordered()
        .filter("pass", this::checkVersion)
        .filter("spread", this::checkVersion)
        .writeTo(Sink.UNORDERED.getName(), unordered().exactlyOnce());

    stamped
        .atLeastOnce()
        .filter("forward", this::checkVersion)
        .keyBy(KEY, StampedEvent::key)
        .deduplicate("deduplicate", StampedEvent::sequence)
        .process(
            "defer",
            byKey,
            context -> new Deferrer<>(context, StampedEvent.OUTPUT, trueClock),
            StampedEvent.OUTPUT)
        .get(StampedEvent.OUTPUT)
        .writeTo(Sink.DEDUPLICATED.getName(), byKey);

    stamped
        .unordered()
        .atLeastOnce()
        .filter("scatter", this::checkVersion)
        .keyBy(KEY, StampedEvent::key)
        .reorder("reorder", StampedEvent::sequence, 1, 100_000)
        .writeTo(Sink.REORDERED.getName(), byKey);
  }

  /** Throws if another version of the code emitted {@code event} into a channel. */
  private boolean checkVersion(StampedEvent event) {
    onChannelRecord.run();
    if (event.padding().lastIndexOf('v') + 1 != versionMark.length()) {
      throw new IllegalStateException(
          "code version " + versionMark.length() + " received a record of another version");
    }
    return true;
  }

  private OneInputOperator<StampedEvent> createLedger(KeyedContext<String> context) {
    ValueState<Long> lineCount = context.getValueState("line-count", Codecs.LONG);
    Emitter<StampedEvent> output = context.getEmitter(StampedEvent.OUTPUT);
    return event -> {
      checkVersion(event);
      long position = lineCount.getOrDefault(0L) + 1;
      lineCount.set(position);
      output.emit(event.withLedgerPosition(position));
    };
  }
}

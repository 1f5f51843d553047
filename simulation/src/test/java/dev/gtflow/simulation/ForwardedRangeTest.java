package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Splits and merges of an unfused job, whose ordered records pass stages without a key. */
class ForwardedRangeTest {
  private static final Key<String> KEY = Key.ofString("key");
  private static final Output<String> COUNTS = new Output<>("counts", Codecs.STRING);
  private static final List<String> STAGES = List.of("decode", "copy", "count", "format", "out");

  private Duration recordCost = Duration.ZERO;
  private final RangeTestJob job =
      new RangeTestJob(
          new DeployOptions(Map.of(), Optional.of(2), Map.of("out", 3), false, Map.of()),
          this::defineJob);
  private final AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
  private int roundCount;

  @Test
  void waitingRecordsKeepTheirOrderThroughChangesOfEveryStage() {
    RandomGenerator random = job.simulator.createRandom();
    recordCost = Duration.ofMillis(1);
    for (int step = 0; step < 40; step++) {
      sendRounds(3);
      job.simulator.runFor(Duration.ofMillis(random.nextInt(400)));
      String stage = STAGES.get(random.nextInt(STAGES.size()));
      List<RangeMap.Entry> entries =
          job.getJob().getRangeMap(job.job.getPlan().getChainOf(stage).groupId()).entries();
      int index = random.nextInt(entries.size());
      RangeMap.Entry entry = entries.get(index);
      job.await(
          job.job.startRangeChange(
              stage,
              index > 0 && random.nextBoolean()
                  ? RangeStep.Begin.createMerge(entries.get(index - 1), entry)
                  : RangeStep.Begin.createSplit(
                      entry, (entry.range().start() + entry.range().end()) / 2)));
    }

    RangeTestJob.assertCounts(readAll(ReaderOptions.TO_END), 1, roundCount);
  }

  @Test
  void repartitioningKeepsTheGroupsAndTheReadersOfPartitions() {
    List<ChainPlan> chains = job.job.getPlan().chains();
    sendRounds(3);
    List<RangeTestJob.Read> firstReads = new ArrayList<>();
    for (int number = 0; number < 3; number++) {
      firstReads.add(job.readToEnd(ReaderOptions.TO_END.withPartitions(Set.of(number))));
    }

    for (int count : List.of(5, 1, 4)) {
      sendRounds(3);
      job.await(job.job.startRepartition(Optional.of(count), Map.of("out", count + 1)));
    }

    assertThat(job.job.getPlan().chains())
        .extracting(ChainPlan::groupId)
        .isEqualTo(chains.stream().map(ChainPlan::groupId).toList());
    List<String> records = new ArrayList<>();
    for (int number = 0; number < 3; number++) {
      RangeTestJob.Read first = firstReads.get(number);
      records.addAll(first.records());
      records.addAll(
          readAll(ReaderOptions.TO_END.withPartitions(Set.of(number)).withCursor(first.cursor())));
    }
    RangeTestJob.assertCounts(records, 1, roundCount);
  }

  @Test
  void secondSpellingOfAKeyFailsWhateverTheRanges() {
    job.await(job.job.startRepartition(Optional.of(1), Map.of("copy", 2, "count", 2, "out", 3)));

    producer.append(List.of(Bytes.encodeUtf8("K0,0")));
    job.simulator.runFor(Duration.ofSeconds(3));

    assertThat(job.job.getSummary().stallCause()).contains("key k0 does not belong to partition");
  }

  private void sendRounds(int count) {
    for (int round = 0; round < count; round++) {
      roundCount++;
      producer.append(
          RangeTestJob.createLines().stream()
              .map(key -> Bytes.encodeUtf8(key.decodeUtf8() + "," + roundCount))
              .toList());
    }
  }

  private List<String> readAll(ReaderOptions options) {
    job.await(producer.flush());
    job.job.flushChannels();
    return job.readToEnd(options).records();
  }

  private void defineJob(Pipeline pipeline, JobParameters parameters) {
    var byKey = Guarantee.orderedBy(KEY).exactlyOnce();
    pipeline
        .readLines(RangeTestJob.SOURCE, KEY, ',', 0)
        .map("decode", Codecs.STRING, Object::toString)
        .map("copy", Codecs.STRING, line -> chargeCost(line.replace('K', 'k')))
        .keyBy(KEY, line -> line.substring(0, line.indexOf(',')))
        .process("count", byKey, ForwardedRangeTest::createCounter, COUNTS)
        .get(COUNTS)
        .map("format", Codecs.STRING, this::chargeCost)
        .writeTo(RangeTestJob.SINK, byKey);
  }

  private String chargeCost(String line) {
    job.simulator.chargeTime(recordCost.toNanos());
    return line;
  }

  /** Passes a line only if its number is the next one of its key. */
  private static OneInputOperator<String> createCounter(KeyedContext<String> context) {
    ValueState<Long> count = context.getValueState("count", Codecs.LONG);
    Emitter<String> output = context.getEmitter(COUNTS);
    return line -> {
      count.set(count.getOrDefault(0L) + 1);
      if (line.endsWith("," + count.get())) {
        output.emit(line);
      }
    };
  }
}

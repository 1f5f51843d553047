package dev.gtflow.simulation;

import static dev.gtflow.api.Guarantee.unordered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An unacknowledged record that its producer never repeats has all of its effects, or none. */
class PartialRecordTest {
  private record Booking(String account, long cents) {}

  private static final Codec<Booking> BOOKINGS = Codecs.ofRecord(Booking.class);
  private static final int TRANSFER_COUNT = 2000;

  private final Simulator simulator = new Simulator(1);
  private Optional<SimulatedProcess> sourceProcess = Optional.empty();
  private boolean hasRemoteBooking;

  @Test
  void debitsAndCreditsBalanceAfterASourceAndItsProducerCrash() {
    assertThat(readAfterCrash(this::defineTransfers).map(Booking::cents).reduce(Long::sum))
        .hasValue(0L);
  }

  @Test
  void distinctDebitsAndCreditsBalanceInAnAtLeastOnceSink() {
    assertThat(
            readAfterCrash(this::defineAtLeastOnceTransfers)
                .distinct()
                .map(Booking::cents)
                .reduce(Long::sum))
        .hasValue(0L);
  }

  private Stream<Booking> readAfterCrash(Job definition) {
    DeployedJob job =
        new DeployedJob(
            simulator,
            definition,
            new DeployOptions(Map.of(), Optional.of(1), Map.of("unique", 3), true, Map.of()));
    job.openProducer("in")
        .append(
            IntStream.range(0, TRANSFER_COUNT)
                .mapToObj(index -> Bytes.encodeUtf8("%0200d".formatted(index)))
                .toList());
    assertThat(simulator.runUntil(() -> hasRemoteBooking, DeployedJob.TIMEOUT)).isTrue();

    sourceProcess.orElseThrow().kill();
    job.openProducer("in");
    simulator.runFor(Duration.ofSeconds(5));
    job.flushChannels();

    return job.readSink("out", BOOKINGS).stream();
  }

  private void defineTransfers(Pipeline pipeline, JobParameters unused) {
    pipeline
        .readLines("in")
        .flatMap("split", BOOKINGS, this::splitTransfer)
        .atLeastOnce()
        .keyBy(Key.ofString("account"), Booking::account)
        .reorder(
            "unique",
            booking -> {
              hasRemoteBooking |= !SimulatedProcess.findRunning().equals(sourceProcess);
              return 0;
            },
            0,
            1)
        .writeTo("out", unordered().exactlyOnce());
  }

  private void defineAtLeastOnceTransfers(Pipeline pipeline, JobParameters unused) {
    pipeline
        .readLines("in")
        .flatMap("split", BOOKINGS, this::splitTransfer)
        .atLeastOnce()
        .keyBy(Key.ofString("account"), Booking::account)
        .filter(
            "unique",
            booking -> {
              hasRemoteBooking |= !SimulatedProcess.findRunning().equals(sourceProcess);
              return true;
            })
        .writeTo("out", unordered().atLeastOnce());
  }

  private void splitTransfer(Text line, Emitter<Booking> emitter) {
    sourceProcess = SimulatedProcess.findRunning();
    long cents = Long.parseLong(line.toString());
    emitter.emit(new Booking("payer-" + line, -cents));
    emitter.emit(new Booking("payee-" + line, cents));
  }
}

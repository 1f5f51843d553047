package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Guarantee;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the status and the metrics say about a job's own code. */
class JobStatusTest {
  private static final Output<Long> OUTPUT = new Output<>("amounts", Codecs.LONG);

  private final Simulator simulator = new Simulator(1);
  private final DeployedJob job =
      new DeployedJob(simulator, JobStatusTest::defineJob, DeployOptions.DEFAULT);

  @Test
  void negativeAmountsGoToACounterOfTheirOwn() {
    simulator.await(postLines("7", "-12"), DeployedJob.TIMEOUT);

    assertThat(
            job.getCluster().getNodes().stream()
                .flatMap(node -> node.getNode().getMetrics().collectSamples().stream())
                .filter(sample -> sample.name().startsWith("gtflow_job_counter"))
                .collect(
                    Collectors.toMap(Metrics.Sample::name, Metrics.Sample::value, Double::sum)))
        .isEqualTo(
            Map.of("gtflow_job_counter_total", 7.0, "gtflow_job_counter_decrements_total", 12.0));
  }

  @Test
  void httpProducerBehindASuspendedTaskIsNotBlamed() {
    for (int attempt = 0; attempt < 4; attempt++) {
      postLines("invalid");
      simulator.runFor(Duration.ofSeconds(4));
    }

    assertThat(job.getSummary().laggingProducers())
        .filteredOn(lag -> lag.producer().equals("http"))
        .singleElement()
        .extracting(LaggingProducer::cause)
        .isEqualTo("it waits for a stalled or slow task of the source");
  }

  private CompletableFuture<Long> postLines(String... lines) {
    WireWriter body = new WireWriter();
    Stream.of(lines).forEach(body::writeString);
    return job.postRecords("lines", new NumberedRecords(0, lines.length, body.toBytes()));
  }

  private static void defineJob(Pipeline pipeline, JobParameters parameters) {
    pipeline
        .readLines("lines")
        .process(
            "count",
            context -> {
              MetricCounter counter = context.getCounter("amount");
              return line -> counter.add(Long.parseLong(line.toString()));
            },
            OUTPUT)
        .get(OUTPUT)
        .writeTo("amounts", Guarantee.unordered().exactlyOnce());
  }
}

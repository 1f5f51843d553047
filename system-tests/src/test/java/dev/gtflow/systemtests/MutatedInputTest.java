package dev.gtflow.systemtests;

import dev.gtflow.bench.workload.Source;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares the fleet job with the reference model on lines at the edges of the grammar. */
class MutatedInputTest {
  private static final String[] PLANS = {
    "%s,1,C1,185,41.000000,-89.500000,43.250000,-86.000000",
    " %s , 01 , c_-Z ,99999,-90.0000009,-180,0090,180.0 ",
    "%s,999999999999999999,C1,0,43,-86,41,-89"
  };
  private static final String[] EVENTS = {
    "%s,4711,1799366400040,41.878114,-87.629798,182734455,61234567,88.5,1,-18.2,1",
    "%s,999999999999999999,999999999999999999,48.9999999,-69.000001,999999999999,999999999999,120.1,1,8.1,1",
    "  %s,0,0,24.9999999,-125.0000009,0,0,120.09999999999999999999,1, ,0",
    "%s ,007, 999,-0.0,0180.00,000000000012,1,-9999.9,0,8.09 ,001"
  };
  private static final String CHARACTERS = "0019..--,,  +e/:\t\r\0\"\\" + (char) 0xB0 + (char) 0xAC;

  @RegisterExtension final Scenario scenario = new Scenario();
  private final Random random = new Random(1);

  @Test
  void producesSpecifiedOutputForMutatedLines() throws Exception {
    scenario.startCluster(3);
    scenario.deployFleetJob(true);
    GeneratedInput input = new GeneratedInput(scenario.load.workload, Duration.ZERO);
    for (int index = 0; index < 20_000; index++) {
      String truckId = "M" + "_".repeat(random.nextInt(28)) + index;
      for (int count = 0; count < 3; count++) {
        input.addLine(Source.PLANS, createMutatedLine(PLANS, truckId));
      }
      for (int count = 0; count < 8; count++) {
        input.addLine(Source.TELEMETRY, createMutatedLine(EVENTS, truckId));
      }
    }
    String event = EVENTS[3].formatted("T000000");
    input.addLine(Source.TELEMETRY, event + " ".repeat((1 << 20) - event.length()));
    input.addLine(Source.TELEMETRY, "x" + ("" + (char) 0xC3 + (char) 0xA9).repeat(500_000));

    sendLines(Source.TELEMETRY, input.telemetry);
    sendLines(Source.PLANS, input.plans);
    scenario.job.flushJob(Scenario.PROGRESS_LIMIT);
    input.assertExactOutput(
        sinkName ->
            scenario.readSink("fleet", sinkName).stream()
                .flatMap(batch -> batch.toJson().stream())
                .toList());
  }

  private String createMutatedLine(String[] templates, String truckId) {
    StringBuilder line =
        new StringBuilder(templates[random.nextInt(templates.length)].formatted(truckId));
    for (int count = random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(line.length() + 1);
      int characterIndex = random.nextInt(CHARACTERS.length());
      line.replace(
          index,
          index + random.nextInt(3),
          CHARACTERS.substring(characterIndex, characterIndex + random.nextInt(2)));
    }
    return line.toString();
  }

  private void sendLines(Source source, List<String> lines) {
    try (Producer producer =
        scenario.job.getClient().openProducer("fleet", source.getName(), ProducerOptions.DEFAULT)) {
      lines.forEach(
          line -> producer.send(GeneratedInput.encodeLines(List.of(line)), 0, line.length()));
    }
  }
}

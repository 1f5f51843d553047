package dev.gtflow.examples.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.examples.invoicing.InvoicingJob;
import dev.gtflow.testkit.JobTester;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatementsJobTest {
  @Test
  void reportsJanuaryOnceTheInvoicingJobHasClosedIt() throws IOException {
    Map<String, String[]> linesBySource = new TreeMap<>();
    for (String source : List.of("telemetry", "fuel", "tariffs")) {
      Path file = Path.of("../invoicing/data", source + ".jsonl");
      linesBySource.put(source, Files.readAllLines(file).toArray(String[]::new));
    }
    LocalDate january = LocalDate.of(2027, 1, 1);
    BigDecimal amount = new BigDecimal("375.38");
    JobTester.forEachSeed(
        new StatementsJob(),
        tester -> {
          JobTester invoicing = tester.addUpstreamJob("invoicing", new InvoicingJob(), Map.of());
          linesBySource.forEach(invoicing::sendLines);
          tester.flush();

          assertThat(tester.readSink("revenue", StatementsJob.Revenue.class))
              .containsExactly(new StatementsJob.Revenue(january, amount));
          assertThat(tester.readSink("balances", StatementsJob.Invoice.class))
              .containsExactly(new StatementsJob.Invoice("acme", january, amount));
        });
  }
}

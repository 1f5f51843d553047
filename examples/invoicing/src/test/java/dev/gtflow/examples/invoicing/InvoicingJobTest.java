package dev.gtflow.examples.invoicing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.testkit.JobTester;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InvoicingJobTest {
  @Test
  void billsJanuaryOnceEverySourceIsComplete() {
    JobTester.forEachSeed(
        new InvoicingJob(),
        Map.of("verifyFuel", "true"),
        tester -> {
          sendFile(tester, "telemetry");
          sendFile(tester, "fuel");
          assertThat(tester.readSink("invoices", InvoicingJob.Invoice.class)).isEmpty();

          sendFile(tester, "tariffs");
          // 100 km at 0.30, 100.5 km at 0.35, and purchases of 250.20 and 60.00.
          assertThat(tester.readSink("invoices", InvoicingJob.Invoice.class))
              .containsExactly(
                  new InvoicingJob.Invoice(
                      "acme",
                      LocalDate.of(2027, 1, 1),
                      new BigDecimal("375.38"),
                      new BigDecimal("50.0"),
                      new BigDecimal("60.00")));
          assertThat(tester.readSink("telemetry-late", InvoicingJob.Position.class))
              .extracting(InvoicingJob.Position::odometerKm)
              .containsExactly(new BigDecimal("1270.0"));
        });
  }

  @Test
  void billsFuelWithoutATruckAtTheMonthsEnd() {
    JobTester.forEachSeed(
        new InvoicingJob(),
        tester -> {
          String mark = "{%s,\"completeBefore\":\"2027-02-01T00:00:00+01:00\"}";
          tester.sendLines(
              "telemetry",
              mark.formatted("\"gateway\":\"north\""),
              mark.formatted("\"gateway\":\"south\""));
          tester.sendLines(
              "fuel",
              """
              {"issuer":"cards","id":"0b6f3c1e-52d4-4a7b-9c11-7e2a5d8f4b60","customer":"acme",\
              "time":"2027-01-11T12:00:00Z","amount":310.20}""",
              mark.formatted("\"issuer\":\"cards\""));
          sendFile(tester, "tariffs");

          assertThat(tester.readSink("invoices", InvoicingJob.Invoice.class))
              .extracting(InvoicingJob.Invoice::amount)
              .containsExactly(new BigDecimal("310.20"));
        });
  }

  private static void sendFile(JobTester tester, String source) {
    try {
      tester.sendLines(
          source, Files.readAllLines(Path.of("data", source + ".jsonl")).toArray(String[]::new));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    tester.flush();
  }
}

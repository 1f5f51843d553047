package dev.gtflow.examples.invoicing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.testkit.JobTester;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;

class InvoicingJobTest {
  @Test
  void billsJanuaryOnceEverySourceIsComplete() {
    JobTester.forEachSeed(
        new InvoicingJob(),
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

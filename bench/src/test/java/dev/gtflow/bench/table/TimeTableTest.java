package dev.gtflow.bench.table;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeTableTest {
  @Test
  void reportsRatesAndPhasesOfTheNodesThatRanThroughout() {
    Map<String, Scrape> before =
        Map.of(
            "idle", createScrape(0, 1, 0),
            "busy", createScrape(0, 1, 0),
            "restarted", createScrape(0, 9, 0),
            "silent", createScrape(0, 1, 0));
    Map<String, Scrape> after =
        Map.of(
            "idle", createScrape(10, 2, 0),
            "busy", createScrape(10, 6, 1),
            "restarted", createScrape(10, 1, 50));

    assertThat(new TimeTable(before, after, 4).renderMarkdown())
        .contains(
            "2 of 4 nodes",
            "| Thread gtflow-main | 30.0 | 50.0 | 50.0 | 50.0 | busy |",
            "| commit: append | 7 | 100.0 | 4 | 512 | 512 | 512 |",
            "The 1 relays alone:",
            "| Thread gtflow-main | 50.0 | 50.0 | 50.0 | 50.0 | busy |");
  }

  private static Scrape createScrape(long seconds, int count, int slowCount) {
    String phase = "operation=\"commit\",phase=\"append\"";
    return Scrape.parseLines(
        SECONDS.toNanos(seconds),
        List.of(
            "# HELP gtflow_network_received_bytes Bytes received since the node started.",
            "gtflow_network_received_bytes " + count,
            "gtflow_relayed_frames_total " + slowCount,
            "gtflow_thread_cpu_seconds_total{thread=\"gtflow-main\"} " + count,
            "gtflow_phase_microseconds_total{" + phase + "} " + 700_000.0 * slowCount,
            "gtflow_phases_total{below_ms=\"4\"," + phase + "} " + count,
            "gtflow_phases_total{below_ms=\"512\"," + phase + "} " + slowCount));
  }
}

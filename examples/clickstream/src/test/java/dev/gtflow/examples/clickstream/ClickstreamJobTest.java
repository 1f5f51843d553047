package dev.gtflow.examples.clickstream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.DeadLetter;
import dev.gtflow.examples.clickstream.ClickstreamJob.Activity;
import dev.gtflow.examples.clickstream.ClickstreamJob.LastVisit;
import dev.gtflow.examples.clickstream.ClickstreamJob.PageViews;
import dev.gtflow.examples.clickstream.ClickstreamJob.Session;
import dev.gtflow.testkit.JobTester;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClickstreamJobTest {
  private static final Text ANN = Text.of("ann");

  @Test
  void derivesSessionsBotsAndPageStatistics() {
    JobTester.forEachSeed(
        new ClickstreamJob(),
        Map.of("sessionGapSeconds", "100", "maxClicksPerMinute", "1"),
        tester -> {
          tester.sendLines("profiles", "ann,DE", "ann,FR", "bob");
          tester.flush();
          tester.sendLines(
              "clicks", "ann,1000,/", "ann,2000,/", "bob,3000,/", "ann,70000,/", "ann,170000,/");
          tester.advanceTime(Duration.ofSeconds(100));

          assertThat(tester.readSink("sessions", Session.class))
              .containsExactlyInAnyOrder(
                  new Session(ANN, "FR", 1000, 3),
                  new Session(ANN, "FR", 170_000, 1),
                  new Session(Text.of("bob"), "unknown", 3000, 1));
          assertThat(tester.readSink("bots", Activity.class)).containsOnly(new Activity(ANN, 0, 2));
          assertThat(tester.readSink("page-views", PageViews.class))
              .extracting(PageViews::viewCount)
              .containsExactly(1L, 2L, 3L, 4L, 5L);
          assertThat(tester.readSink("last-visits", LastVisit.class))
              .extracting(LastVisit::timeMs)
              .isSorted()
              .doesNotHaveDuplicates()
              .endsWith(170_000L);
          assertThat(tester.readSink("dead-letters", DeadLetter.class))
              .extracting(DeadLetter::record)
              .containsExactly("bob");
        });
  }
}

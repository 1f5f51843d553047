package dev.gtflow.examples.clickstream;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;

import dev.gtflow.api.Job;
import dev.gtflow.api.JobParameters;
import dev.gtflow.api.Key;
import dev.gtflow.api.Pipeline;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.library.Window;
import dev.gtflow.api.library.WindowAggregate;
import dev.gtflow.api.library.Windows;
import dev.gtflow.api.operator.DeadLetter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Derives sessions, bot alerts and page statistics from web clicks. */
public final class ClickstreamJob implements Job {
  record Activity(Text userId, long startMs, long clickCount) {
    static Activity of(Text userId, Window window, long clickCount) {
      return new Activity(userId, window.startMillis(), clickCount);
    }
  }

  record Session(Text userId, String country, long startMs, long clickCount) {
    static Session of(Activity activity, Optional<Profile> profile) {
      String country = profile.map(Profile::country).orElse("unknown");
      return new Session(activity.userId(), country, activity.startMs(), activity.clickCount());
    }
  }

  record PageViews(Text page, long viewCount) {
    PageViews add(PageViews other) {
      return new PageViews(page, viewCount + other.viewCount);
    }
  }

  record LastVisit(Text page, long timeMs) {}

  private static final Key<Text> USER = Key.ofText("userId");
  private static final Key<Text> PAGE = Key.ofText("page");
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final WindowAggregate<Text, Click, Long, Activity> COUNT =
      WindowAggregate.ofCount(Codecs.ofRecord(Activity.class), Activity::of);

  @Override
  public void define(Pipeline pipeline, JobParameters parameters) {
    Duration gap = Duration.ofSeconds(parameters.getPositiveLong("sessionGapSeconds", 1800));
    long maxClicksPerMinute = parameters.getPositiveLong("maxClicksPerMinute", 100);

    var parseClicks =
        pipeline
            .readLines("clicks", USER, ',', 0)
            .process("parse-clicks", Click::createParser, Click.OUTPUT, DeadLetter.OUTPUT);
    var parseProfiles =
        pipeline
            .readLines("profiles", USER, ',', 0)
            .process("parse-profiles", Profile::createParser, Profile.OUTPUT, DeadLetter.OUTPUT);
    var clicks = parseClicks.get(Click.OUTPUT).keyBy(USER, Click::userId);
    var profiles = parseProfiles.get(Profile.OUTPUT).keyBy(USER, Profile::userId);
    parseClicks
        .get(DeadLetter.OUTPUT)
        .merge(parseProfiles.get(DeadLetter.OUTPUT))
        .writeTo("dead-letters", unordered().exactlyOnce());

    // Windows need each user's clicks in order and once.
    clicks
        .aggregateWindows("sessionize", Windows.ofSessions(Click::timeMs, gap, gap), COUNT)
        .keyBy(USER, Activity::userId)
        .lookupJoin("add-country", profiles, Codecs.ofRecord(Session.class), Session::of)
        .writeTo("sessions", orderedBy(USER).exactlyOnce());
    clicks
        .aggregateWindows("count-minutes", Windows.ofTumbling(Click::timeMs, MINUTE, MINUTE), COUNT)
        .filter("find-bots", activity -> activity.clickCount() > maxClicksPerMinute)
        .writeTo("bots", unordered().atLeastOnce());

    // A sum needs no order.
    clicks
        .map("to-views", Codecs.ofRecord(PageViews.class), click -> new PageViews(click.page(), 1))
        .keyBy(PAGE, PageViews::page)
        .reduceCommutative("sum-views", PageViews::add)
        .writeTo("page-views", orderedBy(PAGE).exactlyOnce());

    // A maximum also tolerates repeats.
    clicks
        .map(
            "to-visits",
            Codecs.ofRecord(LastVisit.class),
            click -> new LastVisit(click.page(), click.timeMs()))
        .keyBy(PAGE, LastVisit::page)
        .reduceIdempotent(
            "find-last-visit", BinaryOperator.maxBy(Comparator.comparingLong(LastVisit::timeMs)))
        .writeTo("last-visits", orderedBy(PAGE).exactlyOnce());
  }
}

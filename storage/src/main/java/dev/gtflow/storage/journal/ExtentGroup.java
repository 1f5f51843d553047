package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.cluster.TaskId;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A directory with the extents of 262,144 consecutive entries of one segment. The limit bounds the
 * time of every operation on a directory.
 */
record ExtentGroup(SegmentId segment, long firstIndex) implements Comparable<ExtentGroup> {
  private static final long ENTRY_COUNT = 1024L * ExtentFile.ENTRY_COUNT;
  private static final Comparator<ExtentGroup> ORDER =
      Comparator.comparing(ExtentGroup::segment).thenComparingLong(ExtentGroup::firstIndex);
  private static final Pattern NAME =
      Pattern.compile("(\\d+)_(-?\\d+)_(\\d+)_(CHECKPOINT|OUTPUT|STATE)_(.*)_(\\d+)_(\\d+)_(\\d+)");

  static ExtentGroup ofEntry(SegmentId segment, long index) {
    return new ExtentGroup(segment, index - index % ENTRY_COUNT);
  }

  static Optional<ExtentGroup> parseName(String name) {
    Matcher match = NAME.matcher(name);
    if (!match.matches()) {
      return Optional.empty();
    }
    TaskId task =
        new TaskId(
            Long.parseLong(match.group(1)),
            Integer.parseInt(match.group(2)),
            Integer.parseInt(match.group(3)));
    LogId log =
        new LogId(
            task,
            LogId.Kind.valueOf(match.group(4)),
            URLDecoder.decode(match.group(5), StandardCharsets.UTF_8));
    SegmentId segment =
        new SegmentId(log, Long.parseLong(match.group(6)), Integer.parseInt(match.group(7)));
    return Optional.of(new ExtentGroup(segment, Long.parseLong(match.group(8))));
  }

  String getName() {
    LogId log = segment.log();
    return String.format(
        Locale.ROOT,
        "%d_%d_%d_%s_%s_%d_%d_%d",
        log.task().jobId(),
        log.task().groupId(),
        log.task().partition(),
        log.kind(),
        URLEncoder.encode(log.name(), StandardCharsets.UTF_8),
        segment.epoch(),
        segment.attempt(),
        firstIndex);
  }

  IndexRange getRange() {
    return new IndexRange(firstIndex, firstIndex + ENTRY_COUNT);
  }

  @Override
  public int compareTo(ExtentGroup other) {
    return ORDER.compare(this, other);
  }
}

package dev.gtflow.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineStream;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.Source;
import dev.gtflow.bench.workload.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Classifies generated traffic with a model that stores every event. */
class LargeStateTrafficTest {
  private static final int DEDUP_MILLIS = 20_000;
  private static final long FILL_SECONDS = 21;

  /**
   * A valid telemetry line.
   *
   * @param ageMs how far the event is behind the truck's newest accepted one
   * @param isCopy whether an earlier line has the same values
   */
  private record Line(
      InputEvent event, double seconds, int connection, long ageMs, boolean isCopy) {
    boolean isDuplicate() {
      return isCopy && ageMs <= DEDUP_MILLIS;
    }
  }

  private final WorkloadOptions options = new WorkloadOptions();

  @BeforeEach
  void reduceLoad() {
    options.eventsPerSecond = 2000;
    options.gatewayCount = 1;
    options.truckCount = 2000;
    options.dedupMillis = DEDUP_MILLIS;
    options.outages.reconnectIntervalSeconds = 0;
  }

  /** With another seed, the event function reproduces no event. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void compressedModelEqualsStoredOne(long checkerSeed) throws IOException {
    options.outages.reconnectIntervalSeconds = 20;
    List<Line> lines = generateLines(60);
    options.seed = checkerSeed;
    JobSettings settings = new JobSettings(options, LineSyntax.CSV);
    Map<String, RememberedEvents> trucks = new HashMap<>();
    Map<String, Long> newestMs = new HashMap<>();
    for (Line line : lines) {
      String truckId = line.event().truckId();
      newestMs.merge(truckId, line.event().timeMs(), Math::max);
      RememberedEvents truck =
          trucks.computeIfAbsent(truckId, id -> new RememberedEvents(settings, id));
      assertThat(truck.tryAcceptEvent(line.event())).isNotEqualTo(line.isDuplicate());
    }

    long expectedCount =
        lines.stream()
            .map(Line::event)
            .filter(
                event ->
                    event.timeMs() >= newestMs.getOrDefault(event.truckId(), 0L) - DEDUP_MILLIS)
            .distinct()
            .count();
    assertThat(trucks.values().stream().mapToLong(RememberedEvents::getEventCount).sum())
        .isEqualTo(expectedCount);
    // Each truck's last event, with ignition 0, is stored.
    assertThat(trucks.values().stream().mapToLong(RememberedEvents::getStoredCount).sum())
        .isBetween(
            checkerSeed == 1 ? options.truckCount : expectedCount,
            checkerSeed == 1 ? options.truckCount + expectedCount / 200 : expectedCount);
  }

  @Test
  void fillsEveryWindowAndThenSendsEachKindOfCopy() throws IOException {
    List<Line> lines = generateLines(100);
    assertThat(countByTruck(selectPeriod(lines, -FILL_SECONDS, 0)).values())
        .hasSize(options.truckCount)
        .containsOnly(21L);

    List<Line> steady = selectPeriod(lines, 0, 100);
    List<Line> duplicates = steady.stream().filter(Line::isDuplicate).toList();
    assertThat((double) duplicates.size() / steady.size()).isBetween(0.006, 0.0075);
    assertThat(duplicates.stream().map(line -> (line.ageMs() + 500) / 1000).distinct()).hasSize(21);
    assertThat(duplicates).anyMatch(line -> line.ageMs() == DEDUP_MILLIS);
    assertThat(steady).anyMatch(line -> line.isCopy() && line.ageMs() == DEDUP_MILLIS + 1);
    assertThat(steady)
        .filteredOn(line -> !line.isCopy() && line.ageMs() >= 0)
        .hasSizeBetween(150, 250);
  }

  @Test
  void replacesUnevenBusySetWithinMinute() throws IOException {
    options.eventsPerSecond = 10_000;
    options.fillEventsPerSecond = 2000;
    options.truckCount = 2000;
    List<Line> lines = generateLines(64);
    Map<String, Long> earlyCounts = countByTruck(selectPeriod(lines, 0, 2));
    Map<String, Long> lateCounts = countByTruck(selectPeriod(lines, 62, 64));

    assertThat(earlyCounts.values()).filteredOn(count -> count > 5).hasSizeBetween(190, 220);
    assertThat(earlyCounts.values()).filteredOn(count -> count <= 5).hasSizeBetween(250, 400);
    assertThat(earlyCounts.values()).anyMatch(count -> count > 500);
    earlyCounts.values().removeIf(count -> count <= 5);
    lateCounts.values().removeIf(count -> count <= 5);
    assertThat(earlyCounts.keySet()).filteredOn(lateCounts::containsKey).hasSizeLessThan(5);
  }

  @Test
  void repeatsLastSecondsAfterOutageAndThenSendsBacklogAtOnce() throws IOException {
    options.outages.gatewayFraction = 1;
    options.outages.startSeconds = 5;
    options.outages.durationSeconds = 10;
    List<Line> lines = generateLines(20);

    assertThat(selectPeriod(lines, 5.01, 15)).isEmpty();
    assertThat(selectPeriod(lines, 0, 5)).allMatch(line -> line.connection() == 0);
    List<Line> burst = selectPeriod(lines, 15, 15.0001);
    assertThat(burst).hasSizeBetween(23_900, 24_100).allMatch(line -> line.connection() == 1);
    assertThat(burst.subList(0, 3900)).allMatch(Line::isCopy);
  }

  /** Returns the lines of the fill and of {@code seconds} after it, with times from its end. */
  private List<Line> generateLines(int seconds) throws IOException {
    List<Line> lines = new ArrayList<>();
    Set<InputEvent> events = new HashSet<>();
    Map<String, Long> newestMs = new HashMap<>();
    LineConsumer consumer =
        new LineConsumer() {
          private int connection;

          @Override
          public void acceptLine(Source source, long nanos, byte[] bytes, int offset, int length) {
            InputEvent event = InputEvent.parse(new FieldScanner(bytes, offset, length));
            if (source == Source.TELEMETRY && event != null) {
              long ageMs = newestMs.getOrDefault(event.truckId(), 0L) - event.timeMs();
              newestMs.merge(event.truckId(), event.timeMs(), Math::max);
              double lineSeconds = (double) nanos / 1e9 - (double) FILL_SECONDS;
              lines.add(new Line(event, lineSeconds, connection, ageMs, !events.add(event)));
            }
          }

          @Override
          public void endConnection() {
            connection++;
          }
        };
    try (LineStream stream = options.openStream(0, Duration.ofSeconds(FILL_SECONDS + seconds))) {
      boolean hasMoreLines = true;
      while (hasMoreLines) {
        hasMoreLines = stream.readLine(consumer);
      }
    }
    return lines;
  }

  private static List<Line> selectPeriod(List<Line> lines, double start, double end) {
    return lines.stream().filter(line -> line.seconds() >= start && line.seconds() < end).toList();
  }

  private static Map<String, Long> countByTruck(List<Line> lines) {
    return lines.stream()
        .collect(Collectors.groupingBy(line -> line.event().truckId(), Collectors.counting()));
  }
}

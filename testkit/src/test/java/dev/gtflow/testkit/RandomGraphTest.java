package dev.gtflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.Jobs;
import dev.gtflow.api.internal.graph.TypeChecker;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.testkit.RandomGraph.Event;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RandomGraphTest {
  private static final int GRAPH_COUNT = Integer.getInteger("gtflow.randomGraphCount", 2000);
  private static final List<String> KEYS = List.of("a", "b");
  private static final List<Long> SEQUENCES = LongStream.range(0, 8).boxed().toList();

  @Test
  void everyAcceptedGraphGivesItsSinkTheDeclaredType() {
    int acceptedCount = 0;
    for (long seed = 0; seed < GRAPH_COUNT; seed++) {
      RandomGraph graph = new RandomGraph(seed);
      LoadedJob job = Jobs.build(graph, Map.of());
      if (TypeChecker.findViolations(job.graph()).isEmpty()) {
        acceptedCount++;
        verifySink(graph, new JobTester(job, PlanOptions.of(2, true), seed));
        // Such a seed separates all stages.
        verifySink(graph, new JobTester(job, null, 4 * seed + 1));
      }
    }
    assertThat(acceptedCount).isGreaterThan(GRAPH_COUNT / 4);
  }

  private static void verifySink(RandomGraph graph, JobTester tester) {
    for (long sequence : SEQUENCES) {
      for (String key : KEYS) {
        tester.sendLines("in", key + "," + sequence);
        tester.sendLines("table", key + "," + sequence);
      }
    }
    tester.flush();
    List<Event> events = tester.readSink("out", Event.class);
    if (!graph.hasUnorderedLookup) {
      assertThat(events).as("%s", graph).allMatch(event -> event.row() == event.sequence());
    }
    for (String key : KEYS) {
      Stream<Long> sequences =
          events.stream().filter(event -> event.key().equals(key)).map(Event::sequence);
      List<Long> actual = (graph.isExactlyOnce ? sequences : sequences.distinct()).toList();
      assertThat(actual).as("%s", graph).doesNotHaveDuplicates().isSubsetOf(SEQUENCES);
      if (!graph.mayOmitRecords) {
        assertThat(actual).as("%s", graph).hasSameSizeAs(SEQUENCES);
      }
      if (graph.isOrdered && !graph.hasArrivalOrder) {
        assertThat(actual).as("%s", graph).isSorted();
      }
    }
  }
}

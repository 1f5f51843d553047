package dev.gtflow.api.internal.plan;

import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.api.TestPipelines.BY_ITEM;
import static dev.gtflow.api.TestPipelines.BY_USER;
import static dev.gtflow.api.TestPipelines.ITEM;
import static dev.gtflow.api.TestPipelines.USER;
import static dev.gtflow.api.TestPipelines.addFold;
import static dev.gtflow.api.TestPipelines.buildGraph;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.TestPipelines.Order;
import dev.gtflow.api.internal.graph.JobGraph;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final JobGraph TWO_KEYS =
      buildGraph(
          input -> {
            var users = addFold(input.filter("filter", order -> true), "users", USER);
            addFold(users.keyBy(ITEM, Order::item).commitArrivalOrder("commit"), "items", ITEM)
                .writeTo("out", BY_ITEM);
          });

  @Test
  void fusesStagesThatShareAKey() {
    assertThat(describeChains(TWO_KEYS, new PlanOptions(4, Map.of("items", 2), true, 0)))
        .containsExactly("4[in, filter, users]", "2[commit, items, out]");
  }

  @Test
  void separatesProcessingStagesWithoutFusion() {
    assertThat(describeChains(TWO_KEYS, PlanOptions.of(3, false)))
        .containsExactly("3[in, filter]", "3[users]", "3[commit, items, out]");
  }

  @Test
  void shufflesAfterAChangeOfPartitionCount() {
    PlanOptions options = new PlanOptions(4, Map.of("in", 8), true, 5);
    assertThat(describeChains(TWO_KEYS, options)).startsWith("8[in]", "4[filter]", "4[users]");
    ChainPlan filter = Planner.createPlan(TWO_KEYS, options).getChain(6);
    assertThat(filter.inboundChannels())
        .extracting(ChannelPlan::routing)
        .containsExactly(Routing.FORWARD);
    assertThat(filter.outboundChannels())
        .extracting(ChannelPlan::routing)
        .containsExactly(Routing.HASH);
  }

  @Test
  void createsNoCycleOfChains() {
    JobGraph graph =
        buildGraph(
            input ->
                input
                    .merge(input.keyBy(ITEM, Order::item).commitArrivalOrder("commit"))
                    .writeTo("out", unordered().exactlyOnce()));
    assertThat(describeChains(graph, PlanOptions.of(2, true)))
        .containsExactly("2[in]", "2[commit, out]");
  }

  @Test
  void omitsCheckpointsOnlyBeforeAtLeastOnceChannels() {
    JobGraph graph =
        buildGraph(
            input -> {
              input
                  .unordered()
                  .filter("cheap", order -> true)
                  .keyBy(USER, Order::user)
                  .reorder("sort", Order::seq, 0, 10);
              addFold(input.filter("durable", order -> true), "fold", USER).writeTo("out", BY_USER);
            });
    assertThat(
            PlanReport.format(
                Planner.createPlan(graph, new PlanOptions(2, Map.of("in", 1), false, 0))))
        .contains("2 x [cheap], no checkpoints\n", "2 x [durable]\n")
        .contains(
            """
              cheap: cheap -> sort  <Order, unordered, at-least-once>
                sender pays: no checkpoint, shuffle by user
                receiver pays: nothing
            """,
            """
              durable: durable -> fold  <Order, key-ordered(user), exactly-once>
                sender pays: checkpoint before release, shuffle by user, in-order replay
                receiver pays: durable position per sender, reorder buffer
              fold.orders: fold -> out  <Order, key-ordered(user), exactly-once>
                fused: pays a method call
            """);
  }

  @Test
  void refusesInvalidOptions() {
    assertThatThrownBy(
            () -> Planner.createPlan(TWO_KEYS, new PlanOptions(1, Map.of("absent", 2), true, 0)))
        .hasMessageContaining("no stage \"absent\"; its stages are [in, filter,");
    assertThatThrownBy(() -> PlanOptions.of(0, true))
        .hasMessageContaining("must be from 1 to 4096");
  }

  private static List<String> describeChains(JobGraph graph, PlanOptions options) {
    return Planner.createPlan(graph, options).chains().stream()
        .map(chain -> chain.partitionCount() + chain.getStageNames().toString())
        .toList();
  }
}

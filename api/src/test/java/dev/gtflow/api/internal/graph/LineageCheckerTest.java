package dev.gtflow.api.internal.graph;

import static dev.gtflow.api.TestPipelines.BY_USER;
import static dev.gtflow.api.TestPipelines.ITEM;
import static dev.gtflow.api.TestPipelines.ORDERS;
import static dev.gtflow.api.TestPipelines.USER;
import static dev.gtflow.api.TestPipelines.addFold;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.AtLeastOnce;
import dev.gtflow.api.ExactlyOnce;
import dev.gtflow.api.Flow;
import dev.gtflow.api.Job;
import dev.gtflow.api.Jobs;
import dev.gtflow.api.KeyOrdered;
import dev.gtflow.api.KeyedFlow;
import dev.gtflow.api.TestPipelines.Order;
import dev.gtflow.api.Unordered;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.internal.plan.PlanOptions;
import dev.gtflow.api.internal.plan.Planner;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class LineageCheckerTest {
  private interface Wiring
      extends BiConsumer<
          KeyedFlow<String, Order, KeyOrdered, ExactlyOnce>,
          KeyedFlow<String, Order, KeyOrdered, ExactlyOnce>> {}

  @Test
  void deduplicateRejectsEveryOrderOfArrival() {
    Map<String, Wiring> wiringsByCause =
        Map.of(
            "commit",
            (orders, prices) ->
                addFold(orders.keyBy(ITEM, Order::item).commitArrivalOrder("commit"), "fold", ITEM)
                    .keyBy(ITEM, Order::item)
                    .deduplicate("unique", Order::seq),
            "sum",
            (orders, prices) ->
                orders
                    .keyBy(ITEM, Order::item)
                    .reduceCommutative("sum", (first, second) -> first)
                    .deduplicate("unique", Order::seq),
            "join",
            (orders, prices) ->
                keyByUser(
                        orders
                            .coProcess(
                                "join", prices, BY_USER, context -> new IdleOperator(), ORDERS)
                            .get(ORDERS))
                    .deduplicate("unique", Order::seq));
    wiringsByCause.forEach(
        (cause, wiring) ->
            assertRejected(wiring, "stage \"" + cause + "\" provides the order of arrival"));
  }

  @Test
  void theRemedyForDeduplicateIsNotArrivalOrder() {
    assertRejected(
        (orders, prices) -> orders.keyBy(ITEM, Order::item).deduplicate("unique", Order::seq),
        "add reorder to restore a sequence instead of deduplicate");
  }

  @Test
  void rejectsOrderedInputsWithACommonSource() {
    String message = "both inputs of stage \"join\" descend from stage \"orders\"";
    assertRejected(
        (orders, prices) ->
            orders.coProcess(
                "join",
                keyByUser(orders.filter("odd", order -> true)),
                BY_USER,
                context -> new IdleOperator()),
        message);
    assertRejected(
        (orders, prices) ->
            addLookup(orders, keyByUser(orders.unordered()).commitArrivalOrder("commit")),
        message);
  }

  @Test
  void rejectsRepeatsThatMayDiffer() {
    String message = "requires repeats to be equal, but stage \"join\"";
    assertRejected(
        (orders, prices) ->
            addLookup(keyByUser(orders.atLeastOnce()), prices)
                .reduceIdempotent("max", (first, second) -> first),
        message);
    assertRejected(
        (orders, prices) ->
            addLookup(keyByUser(orders.atLeastOnce()), prices).deduplicate("unique", Order::seq),
        message);
    assertRejected(
        (orders, prices) ->
            keyByUser(
                    orders
                        .atLeastOnce()
                        .process("join", context -> order -> {}, ORDERS)
                        .get(ORDERS)
                        .merge(prices))
                .reorder("sort", Order::seq, 0, 1),
        message);
  }

  @Test
  void acceptsEachRemedy() {
    JobGraph graph =
        buildGraph(
            (orders, prices) -> {
              orders.commitArrivalOrder("unchanged").deduplicate("a", Order::seq);
              orders
                  .keyBy(ITEM, Order::item)
                  .commitArrivalOrder("commit")
                  .reorder("sort", Order::seq, 0, 1)
                  .deduplicate("b", Order::seq);
              addLookup(keyByUser(orders.atLeastOnce()).deduplicate("c", Order::seq), prices)
                  .deduplicate("d", Order::seq);
              orders.coProcessCommutative("zip", orders, BY_USER, context -> new IdleOperator());
            });
    assertThat(TypeChecker.findViolations(graph)).isEmpty();
  }

  @Test
  void aDeployedJobMayKeepItsViolationsButAddNone() {
    Wiring selfLookup = (orders, prices) -> addLookup(orders, orders);
    JobGraph deployed = buildGraph(selfLookup);
    JobGraph extended =
        buildGraph(
            (orders, prices) ->
                addLookup(orders, orders)
                    .coProcess("added", orders, BY_USER, context -> new IdleOperator()));
    PlanOptions options = PlanOptions.of(2, true);

    assertThat(Planner.createPlan(deployed, options, deployed).graph()).isEqualTo(deployed);
    assertThatThrownBy(() -> Planner.createPlan(extended, options, deployed))
        .hasMessageStartingWith("both inputs of stage \"added\"");
  }

  private static <O extends Unordered, D extends AtLeastOnce>
      KeyedFlow<String, Order, O, D> addLookup(
          KeyedFlow<String, Order, O, D> orders,
          KeyedFlow<String, Order, KeyOrdered, ExactlyOnce> table) {
    return keyByUser(orders.lookupJoin("join", table, ORDERS.codec(), (order, row) -> order));
  }

  private static <O extends Unordered, D extends AtLeastOnce>
      KeyedFlow<String, Order, O, D> keyByUser(Flow<Order, O, D> flow) {
    return flow.keyBy(USER, Order::user);
  }

  private static JobGraph buildGraph(Wiring wiring) {
    Job job =
        (pipeline, parameters) -> {
          var prices = pipeline.readRecords("prices", ORDERS.codec(), USER);
          prices.writeTo("archive", BY_USER);
          wiring.accept(
              keyByUser(pipeline.readRecords("orders", ORDERS.codec(), USER)), keyByUser(prices));
        };
    return Jobs.build(job, Map.of()).graph();
  }

  private static void assertRejected(Wiring wiring, String expectedMessage) {
    assertThatThrownBy(() -> TypeChecker.checkGraph(buildGraph(wiring)))
        .isInstanceOf(JobRejectedException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static final class IdleOperator implements TwoInputOperator<Order, Order> {
    @Override
    public void processFirst(Order order) {}

    @Override
    public void processSecond(Order order) {}
  }
}

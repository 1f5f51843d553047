package dev.gtflow.api;

import static dev.gtflow.api.Guarantee.orderedBy;

import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.operator.Output;
import java.util.Map;
import java.util.function.Consumer;

/** Building blocks for graphs whose code never runs. */
public final class TestPipelines {
  /** A record with two possible keys. */
  public record Order(String user, String item, long seq) {}

  public static final Key<String> USER = Key.ofString("user");
  public static final Key<String> ITEM = Key.ofString("item");
  public static final Output<Order> ORDERS = Output.of("orders", Order.class);
  public static final Guarantee<KeyOrdered, ExactlyOnce> BY_USER = orderedBy(USER).exactlyOnce();
  public static final Guarantee<KeyOrdered, ExactlyOnce> BY_ITEM = orderedBy(ITEM).exactlyOnce();

  private TestPipelines() {}

  /** Builds a graph with a source named "in" that is ordered by user. */
  public static JobGraph buildGraph(Consumer<Flow<Order, KeyOrdered, ExactlyOnce>> wiring) {
    return Jobs.build(
            (pipeline, parameters) ->
                wiring.accept(pipeline.readRecords("in", ORDERS.codec(), USER)),
            Map.of())
        .graph();
  }

  /** Adds a stage that requires exactly-once input ordered by {@code key}. */
  public static Flow<Order, KeyOrdered, ExactlyOnce> addFold(
      Flow<Order, KeyOrdered, ExactlyOnce> input, String name, Key<String> key) {
    return input
        .keyBy(key, key.equals(USER) ? Order::user : Order::item)
        .process(name, orderedBy(key).exactlyOnce(), context -> order -> {}, ORDERS)
        .get(ORDERS);
  }
}

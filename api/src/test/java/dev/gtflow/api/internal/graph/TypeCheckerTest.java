package dev.gtflow.api.internal.graph;

import static dev.gtflow.api.Guarantee.orderedBy;
import static dev.gtflow.api.Guarantee.unordered;
import static dev.gtflow.api.TestPipelines.BY_ITEM;
import static dev.gtflow.api.TestPipelines.BY_USER;
import static dev.gtflow.api.TestPipelines.ITEM;
import static dev.gtflow.api.TestPipelines.ORDERS;
import static dev.gtflow.api.TestPipelines.USER;
import static dev.gtflow.api.TestPipelines.addFold;
import static dev.gtflow.api.TestPipelines.buildGraph;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.Key;
import dev.gtflow.api.TestPipelines.Order;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.graph.JobRejectedException;
import dev.gtflow.api.operator.DeadLetter;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

class TypeCheckerTest {
  private static final ChannelType STRONGEST =
      new ChannelType(ORDERS.codec().getSchema(), Ordering.ofKeys("user"), Delivery.EXACTLY_ONCE);

  @Test
  void rejectsOrderLostByRekeying() {
    assertRejected(buildGraph(input -> addFold(input, "fold", ITEM).writeTo("out", BY_ITEM)))
        .hasMessage(
            "stage \"fold\" requires <Order, key-ordered(item), exactly-once>, but channel \"in\""
                + " (in -> fold) is <Order, key-ordered(item, user), exactly-once>; after"
                + " keyBy(item), add reorder to restore a sequence or commitArrivalOrder to fix"
                + " the order of arrival");
  }

  @Test
  void rejectsKeysThatContainAMap() {
    var codec = Codecs.ofList(Codecs.ofMap(Codecs.STRING, Codecs.LONG));
    JobGraph graph =
        buildGraph(
            input ->
                input
                    .keyBy(new Key<>("labels", codec), order -> List.of())
                    .process(
                        "fold",
                        BY_USER,
                        context -> {
                          context.getMapState("by-labels", codec, Codecs.LONG);
                          context.getMapState("by-id", Codecs.LONG, codec);
                          return order -> {};
                        }));
    assertRejected(graph)
        .hasMessageContainingAll(
            "key \"labels\" of stage \"fold\" contains a Map",
            "the key of state \"by-labels\" of stage \"fold\" contains a Map")
        .hasMessageNotContaining("by-id");
  }

  @Test
  void rejectsRekeyingBack() {
    assertRejected(
            buildGraph(
                input ->
                    addFold(
                        input.keyBy(ITEM, Order::item).commitArrivalOrder("commit"), "fold", USER)))
        .hasMessageContaining("(commit -> fold) is <Order, key-ordered(item, user), exactly-once>");
  }

  @Test
  void rejectsTheWrongKey() {
    assertRejected(buildGraph(input -> input.writeTo("out", BY_ITEM)))
        .hasMessageContainingAll(
            "requires <Order, key-ordered(item)", "is <Order, key-ordered(user)");
  }

  @Test
  void rejectsADeclarationThatPartitioningBreaks() {
    assertRejected(
            buildGraph(input -> addFold(input.declareChannel("items", BY_ITEM), "fold", ITEM)))
        .hasMessageStartingWith(
            "channel \"items\" (in -> fold) declares <Order, key-ordered(item), exactly-once>, but"
                + " partitioning by item leaves <Order, key-ordered(item, user), exactly-once>;");
  }

  @Test
  void rejectsADeclarationAboveAnUpstreamChannel() {
    JobGraph weak =
        buildGraph(
            input ->
                input
                    .atLeastOnce()
                    .filter("filter", order -> true)
                    .writeTo("out", unordered().atLeastOnce()));
    assertRejected(
            new JobGraph(
                weak.stages(),
                List.of(weak.channels().get(0), connect("filter", "out", STRONGEST))))
        .hasMessage(
            "channel \"filter\" (filter -> out) declares <Order, key-ordered(user), exactly-once>,"
                + " but stage \"filter\" provides <Order, key-ordered(user), at-least-once>; keep"
                + " the upstream channels exactly-once, or add deduplicate to drop repeats");
  }

  @Test
  void rejectsTheWrongElementType() {
    ChannelType longs =
        new ChannelType(Codecs.LONG.getSchema(), STRONGEST.ordering(), STRONGEST.delivery());
    assertRejected(
            rewireFilter(connect("in", "filter", STRONGEST), connect("filter", "out", longs)))
        .hasMessageContaining(
            "add a map from Order(user: string, item: string, seq: long) to long");
  }

  @Test
  void rejectsOrderLostByMerging() {
    assertRejected(
            rewireFilter(
                connect("in", "filter", STRONGEST),
                connect("filter", "out", STRONGEST),
                connect("in", "out", STRONGEST)))
        .hasMessageContaining(
            "the merge of channel \"filter\" (filter -> out) and channel \"in\" (in -> out) is"
                + " <Order, unordered, exactly-once>");
  }

  @Test
  void rejectsCycles() {
    JobGraph graph =
        buildGraph(
            input ->
                addFold(addFold(addFold(input, "a", USER), "b", USER), "c", USER)
                    .writeTo("out", BY_USER));
    List<Channel> channels = new ArrayList<>(graph.channels());
    channels.add(connect("c", "a", STRONGEST));
    assertRejected(new JobGraph(graph.stages(), channels))
        .hasMessage("stages a -> b -> c -> a form a cycle; remove one of its channels");
  }

  @Test
  void rejectsInvalidNamesAndMissingEndpoints() {
    assertRejected(buildGraph(input -> input.writeTo("in", BY_USER)))
        .hasMessageContaining("\"in\" is used twice");
    assertRejected(buildGraph(input -> input.writeTo("a/b", BY_USER)))
        .hasMessageContaining("\"a/b\" must match");
    assertRejected(rewireFilter(connect("absent", "out", STRONGEST)))
        .hasMessageContainingAll(
            "source without a consumer",
            "stage \"filter\" has no channel",
            "starts at output 0, which does not exist");
  }

  @Test
  void rejectsDeadLettersThatWouldBeDiscarded() {
    assertRejected(
            buildGraph(input -> input.process("parse", context -> order -> {}, DeadLetter.OUTPUT)))
        .hasMessageContaining("stage \"parse\" would discard its dead letters");
  }

  @Test
  void rejectsOperatorsOnChannelsWeakerThanTheirAlgebraAllows() {
    assertRejected(
            buildGraph(
                input ->
                    input
                        .atLeastOnce()
                        .keyBy(ITEM, Order::item)
                        .reduceCommutative("sum", (first, second) -> first)))
        .hasMessageContaining("stage \"sum\" requires <Order, unordered, exactly-once>");
    assertRejected(
            buildGraph(
                input ->
                    input.unordered().keyBy(USER, Order::user).deduplicate("unique", Order::seq)))
        .hasMessageContaining(
            "stage \"unique\" requires <Order, key-ordered(user), at-least-once>");
  }

  @Test
  void acceptsEachStrengtheningOperator() {
    JobGraph graph =
        buildGraph(
            input -> {
              var weakest = input.unordered().atLeastOnce().keyBy(USER, Order::user);
              addFold(weakest.reorder("sort", Order::seq, 0, 10), "a", USER);
              addFold(weakest.reduceIdempotent("max", (first, second) -> first), "b", USER);
              addFold(
                  input.atLeastOnce().keyBy(USER, Order::user).deduplicate("unique", Order::seq),
                  "c",
                  USER);
              addFold(input.keyBy(ITEM, Order::item).commitArrivalOrder("commit"), "d", ITEM);
              input.writeTo("finer", orderedBy(USER, ITEM).exactlyOnce());
              input.writeTo("weaker", unordered().atLeastOnce());
            });
    assertThatCode(() -> TypeChecker.checkGraph(graph)).doesNotThrowAnyException();
  }

  /** Returns the stages in, filter and out with channels that the fluent API would not compile. */
  private static JobGraph rewireFilter(Channel... channels) {
    JobGraph graph =
        buildGraph(input -> input.filter("filter", order -> true).writeTo("out", BY_USER));
    return new JobGraph(graph.stages(), List.of(channels));
  }

  private static Channel connect(String fromStage, String toStage, ChannelType type) {
    return new Channel(fromStage, fromStage, 0, toStage, 0, type);
  }

  private static AbstractThrowableAssert<?, ?> assertRejected(JobGraph graph) {
    return assertThatThrownBy(() -> TypeChecker.checkGraph(graph))
        .isInstanceOf(JobRejectedException.class);
  }
}

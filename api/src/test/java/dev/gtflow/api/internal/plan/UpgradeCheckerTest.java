package dev.gtflow.api.internal.plan;

import static dev.gtflow.api.TestPipelines.BY_USER;
import static dev.gtflow.api.TestPipelines.ORDERS;
import static dev.gtflow.api.TestPipelines.USER;
import static dev.gtflow.api.TestPipelines.buildGraph;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.JobGraph;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.Map;
import java.util.function.Function;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

class UpgradeCheckerTest {
  private static final Map<String, Codec<?>> STATES = Map.of("count", Codecs.LONG);

  @Test
  void acceptsNewState() {
    assertUpgrade(
            true,
            createGraph("fold", Codecs.LONG, Map.of("count", Codecs.LONG, "name", Codecs.STRING)))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesChangedOrRemovedState() {
    assertUpgrade(true, createGraph("fold", Codecs.LONG, Map.of("count", Codecs.DOUBLE)))
        .hasMessageStartingWith(
            "state \"count\" of stage \"fold\" changes from VALUE<long> to VALUE<double>;");
    assertUpgrade(true, createGraph("fold", Codecs.LONG, Map.of()))
        .hasMessageContaining("from VALUE<long> to nothing");
    assertUpgrade(true, createGraph("renamed", Codecs.LONG, STATES))
        .hasMessageStartingWith("stage \"fold\" is missing");
  }

  @Test
  void refusesAChangedChannelSchemaUnlessTheChannelIsFused() {
    assertUpgrade(true, createGraph("fold", Codecs.INT, STATES)).doesNotThrowAnyException();
    assertUpgrade(false, createGraph("fold", Codecs.INT, STATES))
        .hasMessageContaining("(parse -> fold) changes from long to int");
  }

  @Test
  void refusesAChangedSinkSchema() {
    assertUpgrade(
            true,
            buildGraph(
                input -> input.map("parse", Codecs.LONG, order -> 1L).writeTo("out", BY_USER)))
        .hasMessageContaining("the schema of stage \"out\" changes from Order(");
  }

  private static <T> JobGraph createGraph(
      String stageName, Codec<T> channelCodec, Map<String, Codec<?>> states) {
    Function<KeyedContext<String>, OneInputOperator<T>> factory =
        context -> {
          states.forEach(context::getValueState);
          return record -> {};
        };
    return buildGraph(
        input ->
            input
                .flatMap("parse", channelCodec, (order, emitter) -> {})
                .keyBy(USER, Object::toString)
                .process(stageName, BY_USER, factory, ORDERS)
                .get(ORDERS)
                .writeTo("out", BY_USER));
  }

  private static AbstractThrowableAssert<?, ?> assertUpgrade(boolean fusion, JobGraph newGraph) {
    ExecutionPlan runningPlan =
        Planner.createPlan(createGraph("fold", Codecs.LONG, STATES), PlanOptions.of(2, fusion));
    return assertThatCode(() -> UpgradeChecker.checkUpgrade(runningPlan, newGraph));
  }
}

package dev.gtflow.api;

import static dev.gtflow.api.TestPipelines.BY_USER;
import static dev.gtflow.api.TestPipelines.ORDERS;
import static dev.gtflow.api.TestPipelines.USER;
import static dev.gtflow.api.TestPipelines.buildGraph;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.TestPipelines.Order;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobsTest {
  private static final Job JOB = (pipeline, parameters) -> parameters.getPositiveLong("size", 1);

  @ParameterizedTest
  @CsvSource({
    "size,x,must be an integer",
    "size,0,must be positive",
    "Size,1,its parameters are [size]"
  })
  void refusesInvalidParameters(String name, String value, String expectedMessage) {
    assertThatThrownBy(() -> Jobs.build(JOB, Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void explainsAMissingServiceFile() {
    assertThatThrownBy(() -> Jobs.load(getClass().getClassLoader(), Map.of()))
        .hasMessageContaining("0 job classes in META-INF/services/dev.gtflow.api.Job");
  }

  @Test
  void refusesAnUndeclaredOutput() {
    assertThatThrownBy(
            () ->
                buildGraph(
                    input -> input.process("copy", context -> context.getEmitter(ORDERS)::emit)))
        .hasMessageContaining("stage \"copy\" emits to undeclared output \"orders\"");
  }

  @Test
  void refusesStateAccessInAFactory() {
    Function<KeyedContext<String>, OneInputOperator<Order>> factory =
        context -> {
          context.getValueState("count", Codecs.LONG).set(1L);
          return order -> {};
        };
    assertThatThrownBy(
            () ->
                buildGraph(
                    input -> input.keyBy(USER, Order::user).process("fold", BY_USER, factory)))
        .hasMessageContaining("factory of stage \"fold\" calls set");
  }
}

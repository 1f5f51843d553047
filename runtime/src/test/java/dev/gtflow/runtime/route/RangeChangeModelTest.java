package dev.gtflow.runtime.route;

import static dev.gtflow.runtime.route.RangeChangeModel.MARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.runtime.route.RangeChangeModel.Mutation;
import dev.gtflow.runtime.route.RangeChangeModel.Scenario;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RangeChangeModelTest {
  private static final List<List<Integer>> WHOLE = List.of(List.of(0, 1));
  private static final List<List<Integer>> HALVES = List.of(List.of(0), List.of(1));

  private static final Scenario SPLIT_THEN_MERGE =
      new Scenario(List.of(WHOLE, HALVES, WHOLE), List.of(List.of(1, 0, 1, MARK)), Set.of());
  private static final Scenario MERGE_THEN_SPLIT_WITH_COUNTS =
      new Scenario(List.of(HALVES, WHOLE, HALVES), List.of(List.of(1, 0, 0, MARK)), Set.of(0));
  private static final Scenario SPLIT_WITH_TWO_SENDERS =
      new Scenario(List.of(WHOLE, HALVES), List.of(List.of(0, MARK), List.of(1, MARK)), Set.of());
  private static final List<Scenario> SCENARIOS =
      List.of(SPLIT_THEN_MERGE, MERGE_THEN_SPLIT_WITH_COUNTS, SPLIT_WITH_TWO_SENDERS);

  static List<Scenario> listScenarios() {
    return SCENARIOS;
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void keepsEveryInvariantInEveryState(Scenario scenario) {
    StateExplorer.Result result =
        StateExplorer.exploreStates(new RangeChangeModel(scenario, Mutation.NONE));

    assertThat(result.violation()).as("after %s", result.trace()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @CsvSource({
    "BATCH_MAY_START_AT_HIGHEST_SUBRANGE, 0, output is lost",
    "MERGE_KEEPS_HIGHEST_POSITION, 0, output is lost",
    "MERGE_KEEPS_LOWEST_POSITION, 1, output is repeated",
    "COUNT_IS_TAKEN_FOR_SEQUENCE, 1, output is repeated",
    "SPLIT_DROPS_COUNTS, 1, output is repeated",
    "SUCCESSOR_OF_FINAL_CHECKPOINT_TAKES_INPUT, 2, output is repeated",
    "TIMERS_FIRE_AFTER_FINAL_CHECKPOINT, 2, output is repeated",
    "SWITCH_PRECEDES_DURABLE_FINAL_CHECKPOINT, 0, output is repeated",
    "SWITCH_IGNORES_MAP_VERSION, 0, output is repeated",
    "SENDER_REROUTES_FROM_ACKNOWLEDGMENT, 1, output is repeated",
    "POSITIONS_OF_PAUSED_SENDER_ARE_DROPPED, 0, output is repeated",
    "PARENT_LOSES_OWNER_AT_SWITCH, 0, output is lost",
    "CHILD_RELEASES_OUTPUT_AT_ONCE, 0, reordered",
    "CHILD_WAITS_ONLY_FOR_ITS_PARENTS, 0, reordered",
    "MERGE_KEEPS_HIGHEST_MARK, 0, a punctual record is late",
    "MERGE_KEEPS_LOWEST_MARK, 0, closed without the mark",
    "PAUSED_SENDER_HOLDS_BACK_NO_MARK, 2, closed without the mark",
    "RECEIVER_ADDS_CHILDREN_ONE_BY_ONE, 0, output follows its mark"
  })
  void needsEachRule(Mutation mutation, int scenarioIndex, String expectedViolation) {
    StateExplorer.Result result =
        StateExplorer.exploreStates(new RangeChangeModel(SCENARIOS.get(scenarioIndex), mutation));

    assertThat(result.violation().orElse(""))
        .as("after %s", result.trace())
        .contains(expectedViolation);
  }
}

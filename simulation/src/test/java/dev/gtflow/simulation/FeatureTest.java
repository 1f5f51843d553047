package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FeatureTest {
  static Stream<Feature.Method> listMethods() {
    return Stream.of(Feature.values()).flatMap(feature -> feature.findMethod().stream());
  }

  @ParameterizedTest
  @MethodSource("listMethods")
  void namesAnExistingMethod(Feature.Method method) throws ClassNotFoundException {
    assertThat(Class.forName(method.className()).getDeclaredMethods())
        .extracting(Method::getName)
        .contains(method.name());
  }

  @Test
  void aCombinationCountsOnlyWithinOneRun() {
    List<String> names = Feature.COMBINATIONS.get(0).stream().sorted().map(Feature::name).toList();
    String combination = String.join("+", names);

    assertThat(new FeatureCounts(names.stream().map(Set::of).toList()).listUnreached())
        .contains(combination, Fault.KILL.name())
        .doesNotContainAnyElementsOf(names);
    assertThat(new FeatureCounts(List.of(Set.copyOf(names))).listUnreached())
        .doesNotContain(combination);
  }
}

package dev.gtflow.testsupport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
  @Test
  void skipsATestWithTheExpectedFailure() {
    assertThatThrownBy(
            () -> runMarkedTest(new IllegalStateException("wrapper", new AssertionError("3 lost"))))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void failsATestWithAnotherFailure() {
    AssertionError failure = new AssertionError("timeout");
    assertThatThrownBy(() -> runMarkedTest(failure)).isSameAs(failure);
  }

  @Test
  void failsATestThatPasses() {
    assertThatThrownBy(() -> runMarkedTest(null)).hasMessageContaining("remove its @KnownIssue");
  }

  @KnownIssue(title = "Example", failurePattern = "\\d+ lost")
  private void runMarkedTest(Throwable failure) throws Throwable {
    KnownIssueExtension.runTest(
        () -> {
          if (failure != null) {
            throw failure;
          }
          return null;
        },
        getClass()
            .getDeclaredMethod("runMarkedTest", Throwable.class)
            .getAnnotation(KnownIssue.class));
  }
}

package dev.gtflow.testsupport;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Reports the expected failure of a {@link KnownIssue} test as skipped, not as passed. */
final class KnownIssueExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    runTest(test, method.getExecutable().getAnnotation(KnownIssue.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static void runTest(Invocation<Void> test, KnownIssue issue) throws Throwable {
    try {
      test.proceed();
    } catch (Throwable failure) {
      boolean isExpected =
          Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
              .map(Throwable::toString)
              .anyMatch(Pattern.compile(issue.failurePattern()).asPredicate());
      throw isExpected
          ? new TestAbortedException("known issue: " + issue.title(), failure)
          : failure;
    }
    throw new AssertionError(
        "the test passes; remove its @KnownIssue, and \""
            + issue.title()
            + "\" from docs/known-issues.md");
  }
}

package dev.gtflow.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the promised behavior, and fails because of an open bug. The test runs,
 * and fails the build if it passes or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueExtension.class)
public @interface KnownIssue {
  /** The title of the bug in docs/known-issues.md. */
  String title();

  /** A regular expression that occurs in the expected failure or in one of its causes. */
  String failurePattern();
}

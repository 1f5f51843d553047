package dev.gtflow.systemtests;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Tag;

/** Marks a test that runs only in the Maven profile {@code faults}. */
@Retention(RetentionPolicy.RUNTIME)
@Tag("slow")
@interface SlowTest {}

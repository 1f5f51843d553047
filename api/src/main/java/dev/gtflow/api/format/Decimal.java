package dev.gtflow.api.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Reads a decimal number into a {@code long} or {@code int} component as a fixed-point value: with
 * scale 2, {@code 12.3} becomes 1230. It also applies to the elements of an Optional, List or Map.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Decimal {
  /** The number of fraction digits, from 0 to 18. */
  int scale();

  /** Whether further digits are truncated toward zero. By default they make the record invalid. */
  boolean truncate() default false;
}

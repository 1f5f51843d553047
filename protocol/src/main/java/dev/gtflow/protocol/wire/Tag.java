package dev.gtflow.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The number that identifies a subtype of a sealed interface in its {@link WireFormat}. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** Unique among the subtypes, and never changed or reused. */
  int value();
}

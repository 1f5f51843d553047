package dev.gtflow.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component that data of a lower {@link FormatLevel} lacks. From such data it is
 * read as zero, false, empty, null or the first enum constant.
 *
 * <p>The annotation is recognized by its simple name, so that the API module, which has no
 * dependencies, can declare its own.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  int value();
}

package dev.gtflow.protocol.net;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The identity of a {@link Message} on the wire. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface MessageType {
  /** Never reused. Control has 1xx, storage 2xx, channels 3xx, clients 4xx, administration 5xx. */
  int id();

  /** Whether the message, and any response to it, overtakes queued data. */
  boolean urgent() default false;

  /** Whether a worker and a node with another history id accept it from each other. */
  boolean crossesHistories() default false;
}

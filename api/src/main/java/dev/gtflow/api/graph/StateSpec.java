package dev.gtflow.api.graph;

import dev.gtflow.api.codec.Schema;
import java.util.List;

/**
 * A keyed state that a stage declares.
 *
 * @param schemas the value's or element's schema; a map's key and value; the enum of a row's fields
 */
public record StateSpec(String name, Kind kind, List<Schema> schemas) {
  /** The interface through which the state is used. */
  public enum Kind {
    VALUE,
    LIST,
    MAP,
    ROW
  }
}

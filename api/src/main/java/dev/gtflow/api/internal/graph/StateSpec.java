package dev.gtflow.api.internal.graph;

import dev.gtflow.api.codec.Schema;
import java.util.List;

/**
 * A keyed state that a stage declares.
 *
 * @param schemas the value's or element's schema; a map's key and value; an ordered map's position,
 *     id and value; the enum of a row's fields
 */
public record StateSpec(String name, Kind kind, List<Schema> schemas) {
  /** The name of the only state of a {@code lookupJoin}. */
  public static final String LOOKUP_TABLE_NAME = "latest-row";

  /** The name of the map in which {@code reorder} holds early records. */
  public static final String HELD_RECORDS_NAME = "early-records";

  /** The interface through which the state is used. */
  public enum Kind {
    VALUE,
    LIST,
    MAP,
    ROW,
    TIMER,
    IDLE_TIMER,
    RECORD_COUNT,
    ORDERED_MAP
  }
}

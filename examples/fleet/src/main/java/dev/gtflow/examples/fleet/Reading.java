package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** An event with the two fields that only the comparison of retransmissions needs. */
record Reading(Event event, int speedTenths, int temperatureTenths) {
  static final Output<Reading> OUTPUT = Output.of("events", Reading.class);

  /** Stands for an empty {@code cargoTempC}, and is below every valid value. */
  static final int NO_TEMPERATURE = Integer.MIN_VALUE;

  Text getTruckId() {
    return event.truckId();
  }

  /** Returns the time and a 64-bit hash of the other fields, except the truck identifier. */
  EventId computeId() {
    long hash = mixField(0, event.seq());
    hash = mixField(hash, packFields(event.lat(), event.lon()));
    hash = mixField(hash, event.odometerM());
    hash = mixField(hash, event.fuelMl());
    hash = mixField(hash, packFields(speedTenths, temperatureTenths));
    hash = mixField(hash, 2 * event.planId() + (event.ignition() ? 1 : 0));
    return new EventId(event.timeMs(), hash);
  }

  private static long packFields(int high, int low) {
    return ((long) high << 32) | Integer.toUnsignedLong(low);
  }

  /** It is a bijection in each argument, so events that differ in one field never collide. */
  private static long mixField(long hash, long field) {
    long mixed = (hash ^ field) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }
}

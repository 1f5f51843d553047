package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Output;

/** The tax on one segment's fuel. */
record FuelTax(
    Text truckId,
    long segmentNo,
    long jurisdiction,
    long distanceM,
    long fuelMl,
    long taxMillicents) {
  static final Output<FuelTax> OUTPUT = Output.of("fuel-tax", FuelTax.class);

  static FuelTax of(Segment segment) {
    long taxMillicents =
        segment.fuelMl() * Jurisdictions.getTaxMillicentsPerMl(segment.jurisdiction());
    return new FuelTax(
        segment.truckId(),
        segment.segmentNo(),
        segment.jurisdiction(),
        segment.distanceM(),
        segment.fuelMl(),
        taxMillicents);
  }
}

package dev.gtflow.bench.check;

/** A record of one of the fleet job's sinks. The component names are those of its JSON form. */
public sealed interface OutputRecord {
  /** Returns the key of the input lines from which the record derives. */
  String truckId();

  /** Returns a value that is equal for records whose relative order is specified. */
  default Object computeOrderKey() {
    return this;
  }

  /** Returns all fields that are not part of the order key. */
  default long[] listValueFields() {
    return new long[0];
  }

  /** A closed segment. */
  record Segment(
      String truckId,
      long segmentNo,
      long firstSeq,
      long lastSeq,
      long eventCount,
      long startMs,
      long endMs,
      long jurisdiction,
      long planId,
      long distanceM,
      long offRouteM,
      long fuelMl,
      long orderHash)
      implements OutputRecord {
    @Override
    public Object computeOrderKey() {
      return truckId;
    }

    @Override
    public long[] listValueFields() {
      return new long[] {
        segmentNo,
        firstSeq,
        lastSeq,
        eventCount,
        startMs,
        endMs,
        jurisdiction,
        planId,
        distanceM,
        offRouteM,
        fuelMl,
        orderHash
      };
    }
  }

  /** A record of {@code fuel-tax}. */
  record FuelTax(
      String truckId,
      long segmentNo,
      long jurisdiction,
      long distanceM,
      long fuelMl,
      long taxMillicents)
      implements OutputRecord {
    @Override
    public Object computeOrderKey() {
      return truckId;
    }

    @Override
    public long[] listValueFields() {
      return new long[] {segmentNo, jurisdiction, distanceM, fuelMl, taxMillicents};
    }
  }

  /** A record of {@code billing}. */
  record BillingLine(
      String customerId,
      long lineNo,
      String truckId,
      long segmentNo,
      long amountMillicents,
      long balanceMillicents)
      implements OutputRecord {

    @Override
    public Object computeOrderKey() {
      return customerId + "," + truckId;
    }

    @Override
    public long[] listValueFields() {
      return new long[] {lineNo, segmentNo, amountMillicents, balanceMillicents};
    }

    /** Sets to zero the fields that depend on how trucks interleave. */
    BillingLine withoutLedgerFields() {
      return new BillingLine(customerId, 0, truckId, segmentNo, amountMillicents, 0);
    }
  }

  /** A record of {@code duplicates}. */
  record Duplicate(String truckId, long seq, long timeMs) implements OutputRecord {
    @Override
    public Object computeOrderKey() {
      return truckId;
    }

    @Override
    public long[] listValueFields() {
      return new long[] {seq, timeMs};
    }
  }

  /** A record of {@code retired}. */
  record RetiredTruck(String truckId, long segmentCount, long lastSeq) implements OutputRecord {}

  /** A record of {@code alerts}. */
  record Alert(String truckId, long seq, String kind) implements OutputRecord {}

  /** A record of {@code rejects}. */
  record Reject(String source, String line) implements OutputRecord {
    @Override
    public String truckId() {
      return line.split(",", 2)[0];
    }
  }
}

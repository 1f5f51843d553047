package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.Alert;
import dev.gtflow.bench.check.OutputRecord.Reject;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.LineSyntax;
import dev.gtflow.bench.workload.Source;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Computes the records that one gateway's lines must produce. It follows the job's specification
 * and deliberately shares no code with the job or the runtime. Billing lines have no ledger fields.
 */
final class ReferenceModel implements LineConsumer {
  private static final int MAX_REJECT_BYTES = 131_072;
  private static final int SPEED_LIMIT_TENTHS = 1200;
  private static final int TEMPERATURE_LIMIT_TENTHS = 80;

  private final long windowMillis;
  private final BiConsumer<Sink, ExpectedRecord> output;
  private final Map<String, TruckModel> trucks = new HashMap<>();
  private final LineConsumer rejects;
  private long triggerNanos;

  ReferenceModel(long windowMillis, LineSyntax syntax, BiConsumer<Sink, ExpectedRecord> output) {
    this.windowMillis = windowMillis;
    this.output = output;
    rejects = syntax.convertLines(this::emitReject);
  }

  @Override
  public void acceptLine(Source source, long scheduledNanos, byte[] bytes, int offset, int length) {
    triggerNanos = scheduledNanos;
    FieldScanner fields = new FieldScanner(bytes, offset, length);
    if (!(source == Source.TELEMETRY ? tryAcceptEvent(fields) : tryAcceptPlan(fields))) {
      rejects.acceptLine(source, scheduledNanos, bytes, offset, length);
    }
  }

  private void emitReject(
      Source source, long scheduledNanos, byte[] bytes, int offset, int length) {
    int prefixLength = Math.min(length, MAX_REJECT_BYTES);
    String line = new String(bytes, offset, prefixLength, StandardCharsets.UTF_8);
    output.accept(
        Sink.REJECTS, new ExpectedRecord(new Reject(source.getName(), line), scheduledNanos));
  }

  private boolean tryAcceptEvent(FieldScanner fields) {
    InputEvent event = InputEvent.parse(fields);
    if (event == null) {
      return false;
    }
    if (event.speedTenths() > SPEED_LIMIT_TENTHS) {
      emitRecord(Sink.ALERTS, new Alert(event.truckId(), event.seq(), "speed"));
    }
    if (event.temperatureTenths() > TEMPERATURE_LIMIT_TENTHS) {
      emitRecord(Sink.ALERTS, new Alert(event.truckId(), event.seq(), "temperature"));
    }
    getTruck(event.truckId()).acceptEvent(event);
    return true;
  }

  private boolean tryAcceptPlan(FieldScanner fields) {
    InputPlan plan = InputPlan.parse(fields);
    if (plan != null) {
      getTruck(plan.truckId()).acceptPlan(plan);
    }
    return plan != null;
  }

  private TruckModel getTruck(String truckId) {
    TruckModel truck = trucks.get(truckId);
    if (truck == null) {
      truck = new TruckModel(windowMillis, this::emitRecord);
      trucks.put(truckId, truck);
    }
    return truck;
  }

  private void emitRecord(Sink sink, OutputRecord record) {
    output.accept(sink, new ExpectedRecord(record, triggerNanos));
  }
}

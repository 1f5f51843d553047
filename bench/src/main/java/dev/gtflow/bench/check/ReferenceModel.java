package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.Alert;
import dev.gtflow.bench.check.OutputRecord.Duplicate;
import dev.gtflow.bench.check.OutputRecord.Reject;
import dev.gtflow.bench.workload.LineConsumer;
import dev.gtflow.bench.workload.Source;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Computes the records that one gateway's lines must produce. It follows the job's specification
 * and deliberately shares no code with the job or the runtime. Billing lines have no ledger fields.
 */
final class ReferenceModel implements LineConsumer {
  private static final int MAX_REJECT_BYTES = 131_072;
  private static final int SPEED_LIMIT_TENTHS = 1200;
  private static final int TEMPERATURE_LIMIT_TENTHS = 80;

  private final JobSettings settings;
  private final RetirementChecker retirements;
  private final BiConsumer<Sink, ExpectedRecord> output;
  private final Consumer<Alert> optionalAlerts;
  private final BiConsumer<Sink, OutputRecord> truckOutput = this::emitRecord;
  private final Map<String, TruckModel> trucks = new HashMap<>();
  private final LineConsumer rejects;
  private long triggerNanos;
  private long rememberedCount;

  /** {@code optionalAlerts} receives the alerts of duplicates, which the job may omit. */
  ReferenceModel(
      JobSettings settings,
      RetirementChecker retirements,
      BiConsumer<Sink, ExpectedRecord> output,
      Consumer<Alert> optionalAlerts) {
    this.settings = settings;
    this.retirements = retirements;
    this.output = output;
    this.optionalAlerts = optionalAlerts;
    rejects = settings.syntax().convertLines(this::emitReject);
  }

  /** Returns the number of remembered events, including those that retirements have deleted. */
  long getRememberedCount() {
    return rememberedCount;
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
    TruckModel truck = activateTruck(event.truckId());
    long previousCount = truck.getRememberedCount();
    boolean isAccepted = truck.tryAcceptEvent(event);
    rememberedCount += truck.getRememberedCount() - previousCount;
    if (!isAccepted) {
      emitRecord(Sink.DUPLICATES, new Duplicate(event.truckId(), event.seq(), event.timeMs()));
    }
    if (event.speedTenths() > SPEED_LIMIT_TENTHS) {
      emitAlert(new Alert(event.truckId(), event.seq(), "speed"), isAccepted);
    }
    if (event.temperatureTenths() > TEMPERATURE_LIMIT_TENTHS) {
      emitAlert(new Alert(event.truckId(), event.seq(), "temperature"), isAccepted);
    }
    expectRetirementIfParked(event.truckId(), truck);
    return true;
  }

  private boolean tryAcceptPlan(FieldScanner fields) {
    InputPlan plan = InputPlan.parse(fields);
    if (plan != null) {
      TruckModel truck = activateTruck(plan.truckId());
      truck.acceptPlan(plan);
      expectRetirementIfParked(plan.truckId(), truck);
    }
    return plan != null;
  }

  /** Returns the model for a truck's next valid line, which is new if the truck has retired. */
  private TruckModel activateTruck(String truckId) {
    TruckModel truck = trucks.get(truckId);
    if (truck == null || (canRetire(truck) && retirements.unparkTruck(truckId))) {
      truck = new TruckModel(settings, truckId, truckOutput);
      trucks.put(truckId, truck);
    }
    return truck;
  }

  private void expectRetirementIfParked(String truckId, TruckModel truck) {
    if (canRetire(truck)) {
      retirements.parkTruck(
          truck.createRetiredRecord(truckId),
          triggerNanos + TimeUnit.MILLISECONDS.toNanos(settings.retireMillis()),
          truck.getRememberedCount());
    }
  }

  private boolean canRetire(TruckModel truck) {
    return settings.retireMillis() > 0 && truck.isParked();
  }

  private void emitAlert(Alert alert, boolean isRequired) {
    if (isRequired) {
      emitRecord(Sink.ALERTS, alert);
    } else {
      optionalAlerts.accept(alert);
    }
  }

  private void emitRecord(Sink sink, OutputRecord record) {
    output.accept(sink, new ExpectedRecord(record, triggerNanos));
  }
}

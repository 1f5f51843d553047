package dev.gtflow.examples.fleet;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;

/** Runs a {@link SegmentWindow}, and deletes the trucks that the join has retired. */
final class RetiringWindow implements OneInputOperator<TruckUpdate> {
  private final SegmentWindow window;
  private final Emitter<RetiredTruck> retiredTrucks;

  RetiringWindow(KeyedContext<Text> context, long windowMs) {
    window = new SegmentWindow(context, windowMs);
    retiredTrucks = context.getEmitter(RetiredTruck.OUTPUT);
  }

  @Override
  public void process(TruckUpdate update) {
    if (update.joined().isPresent()) {
      window.process(update.joined().get());
    } else {
      retiredTrucks.emit(window.deleteTruck(update.truckId()));
    }
  }
}

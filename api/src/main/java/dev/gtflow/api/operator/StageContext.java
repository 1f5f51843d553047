package dev.gtflow.api.operator;

/**
 * What an operator's factory receives. Request every handle in the factory: it also runs once when
 * the job is checked, to record the stage's state schemas, so it should have no side effects.
 */
public interface StageContext {
  /** Returns the emitter of a declared output. An output without a consumer discards records. */
  <T> Emitter<T> getEmitter(Output<T> output);

  /** Returns a metric. It is not checkpointed, so replayed records count again. */
  MetricCounter getCounter(String name);
}

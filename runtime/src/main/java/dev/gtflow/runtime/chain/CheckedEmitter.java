package dev.gtflow.runtime.chain;

import dev.gtflow.api.operator.Emitter;

/** An emitter that can tell, without any effect, whether a record could leave the chain. */
interface CheckedEmitter extends Emitter<Object> {
  /** Throws if {@code record} cannot be encoded or routed, or is above the size limit. */
  void checkRecord(Object record);

  /** A stage accepts every record: its failures are its own. */
  static void checkRecord(Emitter<Object> target, Object record) {
    if (target instanceof CheckedEmitter checked) {
      checked.checkRecord(record);
    }
  }

  /** Passes each record to two consumers. */
  record Pair(Emitter<Object> first, Emitter<Object> second) implements CheckedEmitter {
    @Override
    public void emit(Object record) {
      first.emit(record);
      second.emit(record);
    }

    @Override
    public void checkRecord(Object record) {
      CheckedEmitter.checkRecord(first, record);
      CheckedEmitter.checkRecord(second, record);
    }
  }
}

package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.operator.Emitter;
import java.util.List;

/** How a source's input is decoded, and what gets the result. */
record SourceDecoding(Codec<Object> codec, Emitter<Object> target) {
  /** Defers the decoding if dead letters or routing hashes need the encoded record. */
  static SourceDecoding create(
      ExecutionPlan plan,
      Stage source,
      Codec<Object> codec,
      List<Emitter<Object>> outputs,
      Invocation invocation) {
    DeadLetterGuard guard = DeadLetterGuard.createIfDeclared(source, invocation.store, outputs);
    SourceDecoding decoding =
        guard == null
            ? new SourceDecoding(codec, outputs.get(0))
            : new SourceDecoding(
                DeadLetterGuard.UNDECODED, guard.wrapSource(codec, outputs.get(0)));
    return HashedSinkOutput.needsSourceRecords(plan, source)
            || OrderHashes.needsSourceRecords(plan, source)
        ? decoding.trackRecords(invocation)
        : decoding;
  }

  private SourceDecoding trackRecords(Invocation invocation) {
    boolean isText = codec.equals(DeadLetterGuard.UNDECODED);
    return new SourceDecoding(
        DeadLetterGuard.UNDECODED,
        record -> {
          Text bytes = (Text) record;
          invocation.sourceRecord = bytes;
          target.emit(
              isText
                  ? bytes
                  : codec.decode(bytes.getArray(), bytes.getOffset(), bytes.getLength()));
        });
  }
}

package dev.gtflow.bench.load;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.bench.check.ExpectedRecord;
import dev.gtflow.bench.check.OutputChecker;
import dev.gtflow.bench.check.OutputRecord;
import dev.gtflow.bench.check.Sink;
import dev.gtflow.client.SinkBatch;
import java.util.List;

/** Decodes one sink's batches for the checker, which depends on no product code. */
final class BatchChecker {
  private final OutputChecker checker;
  private final Sink sink;
  private final Codec<?> codec;

  BatchChecker(OutputChecker checker, Sink sink) {
    this.checker = checker;
    this.sink = sink;
    codec = Codecs.ofRecord(sink.getRecordType().asSubclass(Record.class));
  }

  /** Returns the expectations that the records of {@code batch} meet. */
  List<ExpectedRecord> checkBatch(SinkBatch batch) {
    if (!batch.schema().equals(codec.getSchema())) {
      // JSON costs several times more, but does not depend on the job's field order or type names.
      return checker.checkJsonRecords(sink, batch.toJson());
    }
    return checker.checkRecords(
        sink, batch.decode(codec).stream().map(OutputRecord.class::cast).toList());
  }
}
